# custody-6: a confirmed blob was neither served nor offered after a repair met a rival

**Showed.** A node said "confirmed", the chain accepted that header, and the node made no offer and answered no request (simulated).

**Cause.** A repair set the slot's header while the download ran under another. A handover was made only at the moment when the blob reached the disk.

**Fix.** A download claims the slot's header with its first page, or begins again under the one that the slot has. Until the chain decides, a blob on
the disk sets the header. Handovers follow from the blobs that are served, and not from an event.

**Test.** `a_confirmed_blob_is_served_and_offered_although_a_repair_met_another_header`.

**Cost.** A node that holds a blob under a header that the chain does not accept now fetches the accepted one.

**Found by.** The review of 2bef8d9.
