"""A new computer takes over an old one's backups, with slips, a crash, and the old one still in use. Needs restic."""
import re
from lib import *
c = Coop('heir', 22850, 3); who = c.hosts + ['k0']; c.start(*who); c.ready(*who); wrong = []
def want(name, ok, *a, text=''):
    out = c.run(*a, timeout=200)
    if (c.rc == 0) != ok or text not in out: wrong.append(name)
    return out
docs = WORK + '/docs'; os.mkdir(docs)
def write(name): open(f'{docs}/{name}', 'wb').write(body(name, 20 << 20))
def held(): return sum(os.path.getsize(f'{d}/{f}') for d, _, fs in os.walk(c.dir + '/h0/blocks') for f in fs) >> 20
write('a'); write('b'); until(lambda: c.s3('k0').create_bucket(Bucket='first'))
c.run('new', 'recover', '--device', 'new', '--listen', c.address(), '--s3', c.address(), '--no-s3-tls', '--phrase-file', c.dir + '/k0.phrase', c.run('h0', 'ticket', show=False), show=False)
c.config('new', port_mapping=False, lan_discovery=False, peers=c.peers); c.start('new'); c.ready('new')
want('with no backup', False, 'new', 'backup', 'take-over', 'latest')
want('add', True, 'k0', 'backup', 'add', docs); want('now', True, 'k0', 'backup', 'now')
want('its own', False, 'k0', 'backup', 'take-over', 'latest')
want('a wrong name', False, 'new', 'backup', 'take-over', '../x')
before = held()
want('take over', True, 'new', 'backup', 'take-over', 'latest'); want('again', True, 'new', 'backup', 'take-over', 'latest')
write('c'); c.run('k0', 'backup', 'add', docs)  # the old one backs up meanwhile
for wait in (.2, .6, 2):
    c.run('new', 'backup', 'add', docs, show=False); time.sleep(wait); c.stop('new', sig=signal.SIGKILL); c.start('new'); c.ready('new')
until(lambda: 'complete' in c.run('new', 'backup', 'now', timeout=200) and c.rc == 0, 240)
want('old now', True, 'k0', 'backup', 'now'); say('MiB on a laptop:', before, 'and then', held())
if held() > before + 45: wrong.append('stored twice')
s3 = c.s3('k0'); listed = c.run('new', 'backup', 'list'); c.stop('k0')
want('restore', True, 'new', 'backup', 'restore', [l.split() for l in listed.splitlines() if ' new ' in l + ' '][0][0], '--into', WORK + '/back')
for name in 'abc':
    if open(f'{WORK}/back/docs/{name}', 'rb').read() != body(name, 20 << 20): wrong.append('WRONG BYTES')
finish(not wrong, f'wrong: {wrong}')
