# open-27: a builder that splits two headers cleanly leaves no evidence at any node

**Found by.** The project's own records.

**Showed.** Half of the nodes get one header and half another, as pages that nobody passes on. No node has both (virtual time).

**Cause.** Peers do not show each other their headers.

**Open.** No fix has been tried. A chain can make the evidence from the `signed_header` of two verdicts. Wrong rows leave no evidence either, and cannot cause a wrong "available".

**Test.** `a_builder_that_shows_each_node_one_of_two_headers_leaves_evidence` is marked.
