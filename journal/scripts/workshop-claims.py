"""workshop.py with the commands of 0.7, and then some slips. Volunteers admit three homes in a day, and laptops that were
prepared for nobody are claimed in two homes, two with one phrase. Exits with 1 while a step is refused, or a slip accepted."""
import os, re, sys
from lib import *
new = ['n0', 'n1', 'n2', 'n3']
c = Coop('shop', 22650, 7, others=new); six = [f'k{i}' for i in range(6)]; wrong = []
sh = lambda text: subprocess.run(text, shell=True, check=True)
sh('ip link add lan type bridge && ip addr add 192.168.1.1/24 dev lan && ip link set lan up')  # it leads nowhere
who = c.hosts + six; c.start(*who); c.ready(*who)
for k in ('k0', 'k1', 'k6'): c.config(k, lan_discovery=True)  # which commands read, and the running nodes do not
def step(name, *a, want=''):
    out = c.run(*a)
    if c.rc or want not in out: wrong.append(name)
    return out
def slip(name, *a):
    c.run(*a)
    if c.rc != 1 and c.rc != 80: wrong.append('accepted: ' + name)
sees = lambda n, text, *a: until(lambda: text in c.run(n, *a, show=False))
phrase = lambda k: ('--phrase-file', f'{c.dir}/{k}.phrase')
mandate = ('home', 'mandate', '--yes', '--homes', '3', '--weeks', '13')
slip('one volunteer six times', 'k0', *mandate, *['k0'] * 6)
slip('no homes', 'k0', 'home', 'mandate', '--yes', '--homes=-1', '--weeks', '13', *six)
slip('the end of no mandate', 'k0', 'home', 'mandate', '--yes', '--end')
step('a mandate', 'k0', *mandate, *six)
for k in six[1:4]: step('the same mandate, in another order', k, *mandate, *six[::-1])
for k in six[:4]: sees(k, 'taken effect', 'members'); step('settling', k, 'settle', '--yes')
for k in six: sees(k, 'may admit 3 more homes', 'members')
for k in six:
    for n in new[:3]: step(f'a vote for the home of {n}', k, 'home', 'add', n)
sees('h6', 'final within about three weeks: 3', 'members')
for k in six[:3]: c.run(k, 'home', 'add', 'n3')
say(c.run('h6', 'members', show=False))

def prepare(name, i):
    screen = open(f'{c.dir}/{name}.screen', 'w')
    c.procs[name] = p = subprocess.Popen(['unshare', '-n', c.program, 'donate', '--unclaimed', '--disk', '1GB', '--device', name, '--dir', f'{c.dir}/{name}'], stdout=screen, stderr=screen)
    code = until(lambda: re.search(r'\w{4}-\w{4}-\w{4}', open(screen.name).read())[0])
    sh(f'ip link add p{i} type veth peer name eth0 netns {p.pid} && ip link set p{i} master lan up && '
       f'nsenter -t {p.pid} -n sh -c "ip addr add 192.168.1.{i}/24 dev eth0 && ip link set eth0 up"')  # only after its start
    return code
codes = [prepare(name, i) for i, name in enumerate('abcde', 2)]
slip('a good code beside a wrong one', 'k0', 'device', 'add', codes[0], 'AAAA-AAAA-AAAA', *phrase('k0'))
step('two laptops at once', 'k0', 'device', 'add', *codes[:2], *phrase('k0'), want='Added b')
step("a prepared laptop in another keeper's home", 'k1', 'device', 'add', codes[2], *phrase('k1'), want='Added c')
slip('a code that has been used', 'k1', 'device', 'add', codes[0], *phrase('k1'))
for name in 'abc':
    if c.procs.pop(name).wait(30): wrong.append(name + ' failed')
from concurrent.futures import ThreadPoolExecutor
raced = list(ThreadPoolExecutor().map(lambda k: c.run(k, 'device', 'add', codes[3], *phrase(k)), ['k0', 'k1']))
if sum('Added d' in out and 'error' not in out for out in raced) != 1: wrong.append('two keepers at once')
c.run('k0', 'device', 'list'); c.run('k1', 'device', 'list')
for name in 'abc':
    c.config(name, listen=c.address(), port_mapping=False, lan_discovery=False, peers=c.peers); c.start(name)
    sees(name, 'gives 1 GB', 'host')

slip('a deputy with the wrong phrase', 'k0', 'home', 'deputy', 'k5', *phrase('k5'))
for k in ('k0', 'k1'): step('a deputy', k, 'home', 'deputy', 'k5', *phrase(k))
sees('k5', 'kept by k1', 'device', 'list'); sees('k5', 'kept by k0', 'device', 'list')
slip("retiring a keeper's own computer", 'k5', 'device', 'retire', 'k0', *phrase('k5'))
slip("retiring a stranger's laptop", 'k5', 'device', 'retire', 'h2', *phrase('k5'))
for name in 'ab': step('retiring from afar', 'k5', 'device', 'retire', name, *phrase('k5'), want='is retiring')
slip('retiring in a second home', 'k5', 'device', 'retire', 'c', *phrase('k5'))
sees('k0', 'deputy is retiring b', 'notices')
step('calling off', 'k0', 'device', 'retire', '--off', 'b', *phrase('k0'), want='is not retiring')
sees('k5', 'safe to unplug', 'notices'); c.run('k5', 'notices'); c.run('a', 'status')
step('revoking', 'k5', 'device', 'revoke', 'a', '--yes', *phrase('k5'))
step('retiring in the next home', 'k5', 'device', 'retire', 'c', *phrase('k5'))
slip('revoking in a second home', 'k5', 'device', 'revoke', 'c', '--yes', *phrase('k5'))
sees('c', 'It is retiring', 'host')
step('finishing on the laptop', 'c', 'retire', want='safe to unplug')
c.run('k1', 'device', 'list')
finish(not wrong, f'wrong: {wrong}')
