"""Stores the folder argv[1] with boto3, restores it into argv[2], and tries what boto3 does differently."""

import os
import pathlib
import sys
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

source, target = map(pathlib.Path, sys.argv[1:])
s3 = boto3.client(
    "s3",
    endpoint_url=os.environ["AWS_ENDPOINT_URL"],
    region_name=os.environ["AWS_REGION"],
    config=Config(retries={"total_max_attempts": 1}, read_timeout=30),
)
bucket = {"Bucket": "boto3"}


def refusal(call, **arguments):
    try:
        call(**bucket, **arguments)
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]


s3.create_bucket(**bucket)
for path in source.rglob("*"):
    if path.is_file():
        s3.upload_file(str(path), Key=str(path.relative_to(source)), **bucket)
for page in s3.get_paginator("list_objects_v2").paginate(**bucket, PaginationConfig={"PageSize": 7}):
    for entry in page["Contents"]:
        path = target / entry["Key"]
        path.parent.mkdir(parents=True, exist_ok=True)
        s3.download_file(Key=entry["Key"], Filename=str(path), **bucket)

# An empty body with Expect: 100-continue must leave the connection fit for the next request.
s3.put_object(**bucket, Key="k", Body=b"")
s3.put_object(**bucket, Key="k", Body=b"old", Metadata={"colour": "blue"})
assert s3.head_object(**bucket, Key="k")["Metadata"] == {"colour": "blue"}
assert refusal(s3.put_object, Key="k", Body=b"new", IfNoneMatch="*") == 412
assert refusal(s3.put_object, Key="k", Body=b"new", ChecksumCRC32="AAAAAA==") == 400
assert s3.get_object(**bucket, Key="k")["Body"].read() == b"old"

url = s3.generate_presigned_url("put_object", {**bucket, "Key": "k"})
urllib.request.urlopen(urllib.request.Request(url, b"new", method="PUT"))
assert urllib.request.urlopen(s3.generate_presigned_url("get_object", {**bucket, "Key": "k"})).read() == b"new"

keys = [{"Key": entry["Key"]} for entry in s3.list_objects(**bucket)["Contents"]]
assert len(s3.delete_objects(**bucket, Delete={"Objects": keys})["Deleted"]) == len(keys)
s3.delete_bucket(**bucket)
