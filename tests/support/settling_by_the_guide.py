"""The commands of contracts/README.md on a devnet, and then two relays across a change of signers.

The commands are run as printed, but for their ports. The devnet has short slots.
"""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

from harness import LARKSPUR, check, folder, free_port, keccak256, run, start, wait_for
from settling import DEADLINE_MS, SLOT_MS, Operator

GUIDE = Path("contracts/README.md").read_text()
# Each row of the guide's table of gas, and what the commands print of it.
GAS = {
    "Deployment": r"deployed for (\d+) gas",
    "A handover to the next term": r"handover of term \d+: (\d+) gas",
    "A slot's root": r"root of slot \d+: (\d+) gas",
    "Verifying a payload": r"verifies the payload in slot \d+: (\d+) gas",
}
# What a certificate may cost more if it lacks a signer. No more than one of the nine can be late.
LATE_SIGNER_GAS = 30_000


class Story(Operator):
    def __init__(self) -> None:
        super().__init__(free_port())
        servers, self.commands = re.findall(r"^```sh\n(.*?)^```", GUIDE, re.MULTILINE | re.DOTALL)
        devnet, anvil = (line.partition("&")[0].split() for line in servers.splitlines())
        check(anvil == ["anvil", "--silent", "--port", "8545"], "the guide starts anvil as this test does")
        timing = f"\n[chain]\nslot_ms = {SLOT_MS}\ndeadline_ms = {DEADLINE_MS}\n"
        (folder / "quick.toml").write_text(Path("scenarios/real/devnet.toml").read_text() + timing)
        start("devnet", *devnet[1:], "quick.toml", "--out", "run", "--gateway", f"127.0.0.1:{self.port}")

    def run(self) -> None:
        wait_for("the devnet prints its gateway", lambda: "the gateway is on" in (folder / "devnet.log").read_text())
        first = self.follow_the_guide()
        self.refuse_bad_input()
        self.relay_across_terms()
        self.compare_gas()
        pid = folder / "run/gateway.pid"
        os.kill(old := int(pid.read_text()), signal.SIGKILL)
        wait_for("the gateway is restarted", lambda: pid.read_text() not in ("", str(old)))
        batch = (folder / "batch").read_bytes()
        path = f"proofs/0x00{keccak256(batch).hex()}"
        check(self.served(path) == first, "it has the same proof, also by the Keccak commitment")
        read = self.evm.rpc("eth_call", {"to": self.contract, "data": self.served(f"{path}?offset=4096")["calldata"]})
        check(read.endswith(batch[4096:4128].hex()), "the contract reads 32 bytes of the batch")

    def follow_the_guide(self) -> object:
        commands = re.sub(r":(3100|8545)\b", lambda port: f":{self.port if port[1] == '3100' else self.evm.port}",
                          self.commands)
        script = f'larkspur() {{ "{LARKSPUR}" "$@"; }}\n{commands}echo $contract'
        with open(folder / "guide.log", "w") as log:
            shell, environment = ["bash", "-eo", "pipefail", "-c", script], os.environ | {"no_proxy": "*"}
            ended = subprocess.run(shell, cwd=folder, env=environment, stdout=log, stderr=log)
        said = (folder / "guide.log").read_text()
        check(ended.returncode == 0, f"the guide's commands succeed:\n{said}")
        self.contract, proof = said.split()[-1], json.loads((folder / "proof.json").read_text())
        check(proof["digest"] == f"0x{keccak256((folder / 'batch').read_bytes()).hex()}", "the proof is the batch's")
        check(self.verifies(proof), "and the contract verifies it")
        blocks, again = self.evm.rpc("eth_blockNumber"), self.relay(f"0x00{proof['digest'][2:]}")
        check(again.returncode == 0 and self.evm.rpc("eth_blockNumber") == blocks, "a second relay sends nothing")
        return proof

    def refuse_bad_input(self) -> None:
        for words, arguments in {
            "has the ID": ["deploy", "--term-id", f"0x{0:064x}", *self.ends()],
            "no settlement contract": ["relay", "--contract", f"0x{99:040x}", *self.ends()],
            "account7.key": ["deploy", *self.ends(7)],
        }.items():
            ended = run("settlement", *arguments)
            check(ended.returncode == 2 and words.encode() in ended.stderr, f"bad input: {ended.stderr.decode()}")
        stingy = run("settlement", "deploy", "--max-fee-gwei", 0, *self.ends())
        check(b"limit on fees" in stingy.stderr, "fees are capped")
        paths = ["terms/next", "slots/-1", "proofs/0x00", "terms/99999", "slots/99999"]
        check(list(map(self.status, paths)) == [400, 400, 400, 425, 425], "the gateway tells wrong from early")

    def relay_across_terms(self) -> None:
        def relay(account: int) -> subprocess.Popen[bytes]:
            return start(f"relay{account}", "settlement", "relay", "--contract", self.contract, *self.ends(account))

        term, relays = self.newest_term(), [relay(0), relay(1)]
        wait_for("the contract follows a change of signers", lambda: self.newest_term() > term)
        relays[0].kill()
        relays[0] = relay(0)

        proof = self.served(f"proofs/{self.put()}")
        check(int(self.served(f"slots/{proof['slot']}")["term"]) > term, "new signers have certified the next batch")
        wait_for("the contract verifies it", lambda: self.verifies(proof))
        check(all(process.poll() is None for process in relays), "neither relay has upset the other")

    def said(self) -> str:
        return "".join((folder / f"{name}.log").read_text() for name in ("guide", "relay0", "relay1"))

    def compare_gas(self) -> None:
        for row, pattern in GAS.items():
            stated = int(re.findall(rf"\| {row} \| ([\d,]+) \|", GUIDE)[0].replace(",", ""))
            most = 1.01 * stated + (LATE_SIGNER_GAS if row.startswith("A ") else 0)
            printed = wait_for(f"{row} is printed", lambda pattern=pattern: re.findall(pattern, self.said()))
            used = min(map(int, printed))
            check(0.99 * stated < used < most, f"it took {used} gas, and the guide says {stated}")
