"""A stranger fills a bucket of a discv5 table with made-up records, before a validator's record comes for it."""

import base64
import contextlib
import json

from cryptography.hazmat.primitives.asymmetric import ec

from chain_client import validator_set
from fleet import Member, each, lone_node
from harness import about, folder, wait_for
from stranger import CURVE, Session, node_id, point

SIZE, BUCKET = 6, 16
# A boot node gives each /16 an equal share of its answers. Within one, it is chance whom they name.
STRANGERS_IP = "127.1.0.2"


def id_of(enr):
    key = base64.urlsafe_b64decode(enr.removeprefix("enr:") + "===").split(b"\x89secp256k1\xa1")[1][:33]
    return int.from_bytes(node_id(*point(ec.EllipticCurvePublicKey.from_encoded_point(CURVE, key))))


def play(whose):
    """The boot node only keeps records, and one validator knows where the others are. `whose` table is crowded."""
    boot, others = lone_node(SIZE, SIZE), [lone_node(n, SIZE) for n in range(2, SIZE)]
    each(Member.start, [boot, *others])
    (folder / "others.json").write_text(json.dumps([about(it.port)["contact"] for it in others]))
    newcomer, informant = lone_node(0, SIZE), lone_node(1, SIZE, 'peers_file = "others.json"')
    # This first run only shows their records, which give their places in every table.
    each(Member.start, [newcomer, informant])
    places = {it: id_of(about(it.port)["record"]) for it in [newcomer, informant]}
    for member in places:
        member.kill()
        config, line = folder / f"{member.name}.toml", f"boot = {json.dumps([about(boot.port)['record']])}"
        config.write_text(config.read_text().replace("[discovery]\n", f"[discovery]\n{line}\n"))

    def crowd(victim, *unwelcome):
        record = about(victim.port)["record"]
        for distance in {(id_of(record) ^ places[it]).bit_length() for it in unwelcome}:
            with contextlib.suppress(TimeoutError):
                for _ in range(BUCKET):
                    Session(record, distance, STRANGERS_IP)

    if whose == "boot":
        crowd(boot, newcomer, informant)
    newcomer.start()
    if whose == "newcomer":
        crowd(newcomer, informant)
    informant.start()

    validators = validator_set(0, [it.api for it in [newcomer, informant, *others]])
    each(lambda member: member.api.join(lambda: ([validators], [])), [newcomer, informant, *others])
    wait_for("the newcomer has found everybody", lambda: newcomer.metric("peers") >= SIZE - 1, 45)
