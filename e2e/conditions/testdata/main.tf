terraform {
  backend "s3" {
    bucket                      = "box"
    key                         = "state"
    use_lockfile                = true
    use_path_style              = true
    skip_credentials_validation = true
    skip_metadata_api_check     = true
    skip_region_validation      = true
    skip_requesting_account_id  = true
  }
}

resource "terraform_data" "slow" {
  count = 3

  provisioner "local-exec" {
    command = "sleep 2"
  }
}
