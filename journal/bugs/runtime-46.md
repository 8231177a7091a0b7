# runtime-46: on a chain that decides late, a node that was cut off said that it was ready

**Showed.** Decisions were held back, and a node's incoming datagrams were dropped. Six slots later it lacked the lines of all six, and `/health` still answered 200 (real).

**Cause.** A slot that was announced in time joins the backlog only once the chain has accepted a blob. Nothing else noticed that no peer was heard.

**Fix.** A node answers 206 once it has sought a slot's lines twice, and has had no message from any peer since that slot's live time. One message ends that. With no builder, honest peers still refuse its requests and make their own, so
colluders cannot cause it by keeping silent. Only the health goes by it.

A node that anybody still reaches, be it one colluder, is judged by its backlog as before. So is one that is fetching undecided slots after a cut.

**Tried.** To put such slots into the backlog, as if the node had been down. It changed the pace of repairs, could keep a node unready after a cut in an empty slot, and failed at least six existing tests. It was undone.

**Test.** `cut_off_before_decisions`.

**Cost.** A node all of whose peers are down is unready too, from the first slot whose lines it lacks.

**Found by.** A tester.
