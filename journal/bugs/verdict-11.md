# verdict-11: a member that hears colluders and no honest peer passes a withheld blob

**Showed.** Only colluders' datagrams reached a member, and three of three passed a withheld blob by silence (stories). So did members on real processes whose noes were dropped, or whose honest peers all restarted.

**Cause.** It sees exactly what it would see of an honest slot.

**Fix.** Silence was first [turned off by default](../silence-off.md), and is now [deleted](../silence-deleted.md). Members stream the blob in its place.

**Cost.** Under attack a full blob takes members with 250 Mbit/s down, and nodes outside the committee say `unproven`.

**On a narrow link** no fix is possible that keeps promise 4 for a full blob, if a downlink has under 67 Mbit/s and no data is sent before the slot. By 4 s a member can then receive too little to rebuild the blob. In one world the builder is honest and 60% send nothing, so the member must say "available". In another, the builder and those 35% who did speak collude, and act the same towards it, while nothing of the honest rest reaches it. It must say the same in both. An independent check attacked this argument, and it stood. It covers only a member that no honest word reaches. A fooled member does not confirm.

**Test.** `a_member_that_hears_no_honest_peer_is_not_fooled` and `a_victim_is_not_fooled_if_no_honest_node_can_reach_it`. At 4bc85499 the control of each trusted silence, and was fooled. So was the scenario `eclipse`.

**Found by.** The review, and the promise check.

**A tester attacked the argument that the mode had no fix,** by reading. It stands only for full blobs on links under 67 Mbit/s, and does not cover wider links or short blobs.
