"""A signer goes on signing when its peers have forgotten it, and when it has replaced its network key."""

import shutil
import signal
import threading

import by_hand
from fleet import Member
from harness import about, call, folder, need, output, passed, wait_for

need("anvil", modules=["Crypto"])
from signing_fleet import SigningFleet

net = SigningFleet()
fleet = net.fleet

# To its peers, a validator that left over an hour ago is like one that never joined.
leaver = Member("leaver", by_hand.configure("leaver", 9, 4, about(fleet.builder.port)["record"]))
config, key_file = folder / "leaver.toml", "first.key"
owner = output("keygen", key_file)
config.write_text(f'validator_key = "{owner}"\n{config.read_text().replace("leaver.key", key_file)}')
leaver.start()
fleet.chain.add(leaver.api)
threading.Thread(target=net.client.keep_told, args=[leaver.api, False], daemon=True).start()
net.validators.append(net.candidate(leaver))
net.begin_term()
fleet.wait_slots(1)
net.served(f"proofs/{net.put()}")

for count, following in enumerate(["second.key", "third.key"], 1):
    output("keygen", following)
    before = config.read_text()
    config.write_text(f'network_key_files = ["{following}"]\n{before}')
    leaver.process.send_signal(signal.SIGHUP)
    wait_for("it takes up its next key", lambda count=count: (
        sum(line.get("key") == "signer's keys" for line in leaver.log()) == count
    ))
    leaver.process.terminate()
    leaver.process.wait()
    config.write_text(before.replace(key_file, key_file := following))
    leaver.start()
net.served(f"proofs/{net.put()}")
net.begin_term()
wait_for("its term hands over", lambda: net.served("terms/0")["handover"])

leaver.kill()
shutil.rmtree(leaver.data / "signer-keys")
leaver.start()
wait_for("without its old key, a check fails", lambda: b"signer_key_files" in call(leaver.port, "/v1/checks")[1])
passed()
