"""A taker makes its own key with the image's program, and names its decoder in local.toml. It must get the feed bit for bit, and the plan's
own output nothing. It then moves its decoder by a reload, is removed, and stops. Nothing here judges timing."""
import os, re, shutil, sys, time

from tests.rig.case import verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import apply, deploy, log, start
from tests.rig.loopback.encoders import clip, encode
from tests.rig.loopback.image import Image
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.ts import frames


def expect(holds, what):
    if not holds:
        verdict(False, what)


def eventually(holds, what):
    ends = time.time() + 60
    while not holds():
        expect(time.time() < ends, f"{what}; the edge's log ends with {log('oslo')[-3:]}")
        time.sleep(0.25)


def name_decoder(port):
    open("hosts/oslo/local.toml", "w").write(f'allow_plan_outputs = false\nfeeds.final.outputs = "udp://127.0.0.1:{port}"\n')
    image.give("hosts/oslo")


image = Image("oslo", *sys.argv[1:])
expect(image.process["user"]["uid"] != 0, "the image runs as root")
code, said = image.run("keys", "make", "-o", "/var/lib/lockstep/node.secret")
expect(not code, said)
deploy(ONE_RELAY + 'oslo = { %s, feeds.final.outputs = "udp://127.0.0.1:6000" }\n' % re.search("public_key.*", said)[0])
shutil.move(image.root / "var/lib/lockstep/node.secret", "hosts/oslo")
planned, first, second = Sink(6000), Sink(6100), Sink(6101)
name_decoder(6100)
feed = frames(clip(120))
encode(feed, 5000)
start("source", "relay")
edge = image.start()
eventually(lambda: len(frames(bytes(first.data))) > 120, "the decoder is dark")
foreign = [path for path in re.findall(r"/\S+\.so\S*", open(f"/proc/{edge.pid}/maps").read())
           if f"{image.processor}-linux-gnu" in path and not path.startswith(str(image.root))]
expect(not foreign, f"the image lacks {set(foreign)}")

name_decoder(6101)
code, said = image.run("reload", "/etc/lockstep/node.toml")
expect(not code, said)
eventually(lambda: len(frames(bytes(second.data))) > 120, "the second decoder is dark")
apply(ONE_RELAY)
eventually(lambda: gets(2, second) == [0], "the removed site plays on")
edge.terminate()
expect(edge.wait() == 0, "the edge failed as it stopped")
expect(not log("oslo", "state_unusable") and os.listdir(image.root / "var/lib/lockstep/as-run"), "the edge kept no record")

played = [frame for sink in (first, second) for _, frame in frames(bytes(sink.data))]
wrong = len(set(played) - {frame for _, frame in feed})
verdict(not wrong and not planned.data,
        f"{len(played)} frames played on {image.processor}, {wrong} of them wrong, and {len(log('oslo', 'gap'))} gaps logged; "
        f"the plan's output got {len(planned.data)} bytes")
