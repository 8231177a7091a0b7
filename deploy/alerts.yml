# Prometheus alert rules for nodes that are scraped as the job "larkspur".
groups:
  - name: larkspur
    rules:
      - alert: LarkspurDown
        expr: up{job="larkspur"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The node does not answer, and its votes are missing.

      - alert: LarkspurDiskFailing
        expr: larkspur_disk_failing == 1
        labels: { severity: page }
        annotations:
          summary: The disk is full, failing or hung, so custody or votes are being lost. The node recovers when the disk does.

      - alert: LarkspurNotReady
        expr: |
          larkspur_ready == 0 and larkspur_disk_failing == 0 and larkspur_custody_backlog_slots == 0
            unless larkspur_gateway_archive_failing == 1 unless larkspur_gateway_damaged_slots > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The node has no chain, or cannot decide the next slot. /health says why.

      - alert: LarkspurUpgradeNeeded
        expr: larkspur_upgrade_needed == 1
        labels: { severity: page }
        annotations:
          summary: The chain has named a version of the protocol that this program lacks. /health says from which slot.

      - alert: LarkspurCustodyBehind
        expr: larkspur_custody_backlog_slots > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: The node has not restored its custody in much longer than an empty disk takes.

      - alert: LarkspurCustodyLost
        expr: larkspur_custody_lost_slots > 0
        labels: { severity: page }
        annotations:
          summary: No peer serves some blob of the last hour. Stop replacing disks.

      - alert: LarkspurCustodyDamaged
        expr: increase(larkspur_custody_damaged_total[1h]) > 0
        labels: { severity: warn }
        annotations:
          summary: A file did not read back as it was written. The node repairs it, but the disk may be dying.

      - alert: LarkspurViewThin
        expr: larkspur_view_ratio < 0.88
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: Many validators are down, or this node cannot find them. It may say "unavailable" of good blobs.

      - alert: LarkspurMissingDeadlines
        expr: |
          sum by (instance) (rate(larkspur_verdicts_total{reason=~"counted|held"}[15m]))
            / sum by (instance) (rate(larkspur_verdicts_total[15m])) < 0.9
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: More than a tenth of the slots were not "available" by the deadline. See the verdicts by reason.

      - alert: LarkspurAvailableButUnconfirmed
        expr: sum by (instance, ground) (increase(larkspur_confirmations_total{outcome="unconfirmed", ground!="none"}[30m])) > 0
        labels: { severity: page }
        annotations:
          summary: The node said "available" and then could not fetch the blob. It was fooled, or its link is flooded or too slow. The log has the slot.

      - alert: LarkspurBuilderCheated
        expr: increase(larkspur_verdicts_total{reason=~"equivocation|bad_encoding"}[10m]) > 0
        labels: { severity: warn }
        annotations:
          summary: A builder signed two headers, or a grid that is not a codeword.

      - alert: LarkspurSocketOverflowing
        expr: rate(larkspur_socket_overruns_total[5m]) > 0
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: Datagrams are lost at this node's own socket. Raise net.core.rmem_max, or give it more CPU.

      - alert: LarkspurGatewayFailing
        expr: |
          sum by (instance) (rate(larkspur_gateway_calls_total{code=~"503|499"}[10m]))
            / sum by (instance) (rate(larkspur_gateway_calls_total[10m])) > 0.05
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: More than 5% of the gateway's calls end in "not now", or with a client that has given up.

      - alert: LarkspurArchiveFailing
        expr: larkspur_gateway_archive_failing == 1 or larkspur_gateway_unarchived_slots > 25
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The gateway's archive is failing or behind. A slot that is not archived within its hour is lost to it.

      - alert: LarkspurArchiveDamaged
        expr: larkspur_gateway_damaged_slots > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The archive has lost something that no custodian gives back. Restore the slots that the log names from a backup.

      - alert: LarkspurArchiveMended
        expr: increase(larkspur_gateway_mended_total[1h]) > 0
        labels: { severity: warn }
        annotations:
          summary: The archive had lost or damaged something of the last hour. That is mended, but older slots cannot be.

      - alert: LarkspurArchiveIncomplete
        expr: increase(larkspur_gateway_missed_slots_total[1h]) > 0
        labels: { severity: warn }
        annotations:
          summary: A gateway that keeps everything did not copy a blob within its hour. The log names the slot.

      - alert: LarkspurSignersHalted
        expr: larkspur_settlement_overdue_roots + larkspur_settlement_overdue_handovers > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Signers are not certifying. If their term expires without a handover, the settlement contract is dead for good.

      - alert: LarkspurContractBehind
        expr: larkspur_settlement_term_expiry_timestamp_seconds > (max_over_time(larkspur_settlement_contract_expiry_timestamp_seconds[7d]) > 0)
        for: 10m
        labels: { severity: page }
        annotations:
          summary: The settlement contract has not followed the chain to its present term, and is dead for good if its own expires. See the relays' logs.

      - alert: LarkspurDecisionsMissing
        expr: larkspur_decision_gaps > 0 or larkspur_gateway_unsure_slots > 0
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: Some of the chain's decisions or some blobs' tables are missing, so a gateway says 503 where it might say 404.

      - alert: LarkspurPutsStuck
        expr: larkspur_gateway_longest_wait_seconds > 900 or larkspur_gateway_unknown_puts > 0
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: A durable put is stuck, and its client's later ones may wait for it. The gateway's log names it, and its status says why.

      - alert: LarkspurCheckFailing
        expr: larkspur_check_failing > 0
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: The node's check "{{ $labels.check }}" fails. Its log says what to change, and so does `larkspurd doctor`.
