# security-13: `doctor` reported another node's findings

**Showed.** Given a configuration whose ports another validator had taken, it printed that one's checks as passed (real). The node itself could not start.

**Cause.** It asked whatever answered at `http.listen`.

**Fix.** It first asks for that node's number. If that is another, `reachable` fails and says so.

**Test.** `doctor_beside_another_node`.

**Cost.** One more request.

**Found by.** A tester, as a lead.
