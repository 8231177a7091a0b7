# runtime-23: a builder never followed a validator to another port

**Showed.** Eleven of twelve validators were moved to other ports, a few at a time. A builder with the twelfth's key kept every old address,
and the chain accepted nothing from then on, with `/health` at 200 everywhere (real processes). One with its own key followed only by luck.

**Cause.** A node tells its view when it moves, and a builder need not be in that. Its `Greet` names no address, and a builder with a
validator's key ignored hellos that it had not asked for.

**Fix.** A node sends a builder a hello with its first greeting after a restart or a move, and again whenever that builder's last slot
brought it nothing. A builder that cannot answer starts an exchange of its own. To greet the source of the `Greet` lost, since a NAT may
send from one port and forward another.

**Test.** `a_builder_follows_a_validator_to_another_port_whichever_key_it_has`.

**Cost.** A few hellos for each builder after a restart, and after a slot without seeds. A node that moves without its disk misses one
slot's seeds from each builder, and gets its columns from its mates.

**Found by.** A tester.
