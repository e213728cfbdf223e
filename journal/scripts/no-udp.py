"""A member's computer behind a firewall that lets no UDP through, while that firewall and the laptops misbehave.
Exits with 1 if an answer is wrong, or if a transfer does not succeed within a minute and a half."""
import socket, threading
from lib import *
sh = lambda text: subprocess.run(text, shell=True, check=True)
c = Coop('office', 22750, 4); office = subprocess.Popen(['unshare', '-n', 'sleep', '900']); atexit.register(office.kill); time.sleep(1)
inside = ['nsenter', '-t', str(office.pid), '-n']; there = lambda text: subprocess.run([*inside, 'sh', '-ec', text], check=True)
sh(f'ip link add wan type veth peer name eth0 netns {office.pid} && ip link set wan up && ' + ' && '.join(f'ip addr add 198.51.100.{i}/24 dev wan' for i in range(1, 5)))
there('ip link set lo up; ip link set eth0 up; ip addr add 198.51.100.99/24 dev eth0; nft add table inet f;'
      'for h in input output; do nft add chain inet f $h "{ type filter hook $h priority 0; }"; done')
def wall(*rules): there('nft flush table inet f; ' + '; '.join(f'nft add rule inet f {r}' for r in rules) + (';' if rules else '') + ' true')
peers = [f'198.51.100.{i + 1}:7475' for i in range(4)]
def start(n, prefix=()): c.procs[n] = subprocess.Popen([*prefix, c.program, 'run', '--dir', f'{c.dir}/{n}'], stderr=open(f'{c.dir}/{n}.log', 'a'))
for h, at in zip(c.hosts, peers): c.config(h, listen=at, peers=peers); start(h)
c.config('k0', listen='198.51.100.99:7474', peers=peers); start('k0', inside)
def s3(path, *flags): return subprocess.run([*inside, 'curl', '-fsS', '--max-time', '80', '--aws-sigv4', 'aws:amz:keyroute:s3', '-u', 'id:secret', '-H', 'x-amz-content-sha256:UNSIGNED-PAYLOAD', *flags, f'http://{c.s3port["k0"]}/{path}'], capture_output=True).returncode == 0
until(lambda: s3('files', '-X', 'PUT')); slow = []
def scene(name, during):
    data = body(name, 20 << 20); open(c.dir + '/up', 'wb').write(data); began = time.time(); tries = 0
    timer = threading.Timer(.3, during); timer.start()
    for flags in (('-T', c.dir + '/up'), ('-o', c.dir + '/down')):
        while (tries := tries + 1) and not s3('files/' + name.replace(' ', '-'), *flags) and time.time() < began + 90: time.sleep(1)
    timer.join()
    if time.time() > began + 90: slow.append(name)
    elif open(c.dir + '/down', 'rb').read() != data: finish(False, name + ': WRONG BYTES')
    streams = subprocess.run([*inside, 'ss', '-Htn', 'dport', '7475'], capture_output=True, text=True).stdout.count('ESTAB')
    say(f'{name}: {time.time() - began:.1f} s, {tries - 2} repeats, {streams} streams')
def flood():
    subprocess.run([*inside, sys.executable, '-c', 'import socket, os, time\nheld = []\n'
        f'for at in {peers} * 150:\n s = socket.create_connection((at[:-5], 7475)); s.send(b"keyroute packets 1\\n" + os.urandom(len(held) % 3 * 40)); held.append(s)\ntime.sleep(3)'])
def swap(): c.stop('h0', sig=signal.SIGKILL); time.sleep(10); start('h0')
def freeze(): c.procs['h1'].send_signal(signal.SIGSTOP); time.sleep(15); c.procs['h1'].send_signal(signal.SIGCONT)
none = 'output meta l4proto udp drop'
def reset(): wall(none, 'output tcp dport 7475 tcp flags != syn reject with tcp reset'); time.sleep(2); wall(none)
def forget():  # the firewall loses the connections' state, and says nothing
    ports = [l.split()[3].split(':')[1] for l in subprocess.run([*inside, 'ss', '-Htn', 'dport', '7475'], capture_output=True, text=True).stdout.splitlines()]
    wall(none, *[f'output tcp sport {p} drop' for p in ports])
scene('with UDP', lambda: None)
scene('UDP ends', lambda: wall(none))
scene('by TCP', lambda: None)
scene('a laptop is killed', swap)
scene('a laptop freezes', freeze)
scene('streams are reset', reset)
scene('streams are forgotten', forget)
scene('the office floods', flood)
scene('UDP goes only out', lambda: wall('input meta l4proto udp drop'))
scene('UDP returns', wall); time.sleep(10)
scene('with UDP again', lambda: None)
finish(not slow, f'too slow: {slow}')
