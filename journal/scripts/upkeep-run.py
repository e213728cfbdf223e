"""A holiday, two replacements and a dead home among 28 real laptops in 22 homes. Prints what each step copies."""
from lib import *
import re
from concurrent.futures import ThreadPoolExecutor
WAIT = 40
c = Coop('upk', 31000, 1); shutil.rmtree(c.dir); os.makedirs(c.dir); c.port = 31100
homes = [0, 0, 1, 1, 2, 2, 2, 3, 3, 4, 4] + list(range(5, 22)); c.hosts = [f'h{i}' for i in range(len(homes))]
c.peers = [f'127.0.0.1:{31000+i}' for i in range(len(homes) - 6, len(homes))]
timers = dict(repair_wait=f'{WAIT}s')
conf = lambda port, **more: dict(listen=f'127.0.0.1:{port}', peers=c.peers, port_mapping=False, lan_discovery=False, **more)
nodes = [dict(name=f'h{i}', member=f'k{h}', home=f'home{h}', capacity_gb=500, config=conf(31000 + i, timers=timers)) for i, h in enumerate(homes)]
c.s3port['k0'] = '127.0.0.1:31090'
nodes += [dict(name='k0', member='k0', config=conf(31050, s3=c.s3port['k0']), s3_keys=[dict(id='id', secret='secret')])]
nodes += [dict(name=f'k{i}', member=f'k{i}', config=conf(31050 + i)) for i in (1, 2)]
json.dump(dict(seed='upk', members=[dict(name=f'k{i}') for i in range(22)], homes=[f'home{i}' for i in range(22)], nodes=nodes), open(c.dir + '/plan.json', 'w'))
subprocess.run([NEW, 'provision', c.dir + '/plan.json', '--out', c.dir], check=True, stdout=subprocess.DEVNULL)
for m, p in json.load(open(c.dir + '/phrases.json')).items(): open(f'{c.dir}/{m}.phrase', 'w').write(p)
c.start(*c.hosts, 'k0', 'k1', 'k2'); c.ready(*c.hosts, 'k0'); s3 = c.s3('k0')
sizes = {f'big{i}': 2 << 20 for i in range(6)} | {f'small{i}': 20000 for i in range(40)}; buckets = [f'bucket{i}' for i in range(6)]
for b in buckets:
    until(lambda: s3.create_bucket(Bucket=b))
    list(ThreadPoolExecutor(4).map(lambda k: until(lambda: s3.put_object(Bucket=b, Key=k, Body=body(k, sizes[k]))), sizes))
def held(h): return sum(os.path.getsize(f'{d}/{f}') for d, _, fs in os.walk(f'{c.dir}/{h}/blocks') for f in fs if f.count('-') == 3)
last = {}
def counts():
    for h in [h for h in c.procs if not h.startswith('k')]:
        m = {l.rsplit(' ', 1)[0]: float(l.rsplit(' ', 1)[1]) for l in until(lambda: c.api(h, '/metrics')).split('\n') if l and l[0] != '#'}
        last[h, c.procs[h].pid] = [m.get('keyroute_' + n + '_bytes_total', 0) for n in ('repair_received', 'spare_received', 'rows_gathered', 'rows_made')]
    return [sum(v[i] for v in last.values()) for i in range(4)]
def running(): return [h for h in c.procs if not h.startswith('k')]
def step(what, before, unit, least, quiet=12):
    time.sleep(least); now = None
    while now != (now := counts()): time.sleep(quiet)
    d = [a - b for a, b in zip(now, before)]
    say('%s: required copies %.2f, spare copies %.2f, rows %.2f of the %.1f MB held; copies %s' % (what, d[0] / unit, d[1] / unit, (d[2] + d[3]) / unit, unit / 1e6, c.copies(running())))
    return now
def show(n, *words): say(n, [l.strip()[:230] for l in c.run(n, 'status', show=False).split('\n') if any(w in l for w in words)])
def prepare(name, keeper):
    out = c.run(name, 'donate', '--disk', '500GB', '--device', name, '--listen', c.address(), c.run(keeper, 'invite', show=False), show=False)
    assert c.rc == 0, out
    old = json.load(open(f'{c.dir}/{name}/config.json')).get('timers', {}); c.config(name, port_mapping=False, lan_discovery=False, peers=c.peers, timers=old | timers); c.start(name)
    return f'{c.dir}/{name}/code.txt'
def keeper(k, *args): out = c.run(k, 'device', *args, '--phrase-file', f'{c.dir}/{k}.phrase', show=False); assert c.rc == 0, out
n = step('the writes', [0] * 4, 6 * sum(sizes.values()), 30)
c.run('h20', 'host', '--away', '20', '--monthly-cap', '100'); unit = held('h20'); c.stop('h20')
n = step('a holiday', n, unit, WAIT * 9 // 8 + 15); show('k0', 'Repair', 'Sent this')
c.start('h20'); c.ready('h20'); n = step('the return', n, unit, 20); show('h20', 'switched off', 'Sent this', 'Repair')
offer = prepare('n0', 'k0'); unit = held('h0'); counts(); c.stop('h0', sig=signal.SIGKILL); keeper('k0', 'revoke', 'h0', '--yes')
n = step('a dead laptop, revoked', n, unit, 10)
keeper('k0', 'add', offer); n = step('its heir', n, unit, 20); say('the heir holds %.2f' % (held('n0') / unit))
offer = prepare('n1', 'k1'); unit = held('h2'); keeper('k1', 'revoke', 'h2', '--yes'); keeper('k1', 'add', offer); show('h2', 'switched off')
n = step('a working laptop, replaced within seconds', n, unit, 20)
dead = ['h4', 'h5', 'h6']; unit = sum(map(held, dead)); counts(); show('h2', 'switched off'); show('k1', 'Removed laptops'); c.stop(*dead, sig=signal.SIGKILL); t = time.time()
for h in dead: keeper('k2', 'revoke', h, '--yes')
until(lambda: min(c.copies([h for h in running() if h != 'h2'])) >= 3, 120); say('three copies after %.0f s' % (time.time() - t))
n = step('a dead home', n, unit, 1); show('h2', 'switched off'); show('k1', 'Removed laptops', 'Repair')
say([readall(s3, b, sizes) for b in buckets])
