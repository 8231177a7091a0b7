# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: only the node that is late in one slot of five is reported, and not one whose chain has a later deadline
    interval: 1m
    input_series:
      - { series: 'larkspur_verdicts_total{instance="late", reason="counted"}', values: 0+4x30 }
      - { series: 'larkspur_verdicts_total{instance="late", reason="late"}', values: 0+1x30 }
      - { series: 'larkspur_verdicts_total{instance="good", reason="held"}', values: 0+5x30 }
      - { series: 'larkspur_verdict_seconds_bucket{instance="good", verdict="available", le="4"}', values: 0x30 }
      - { series: 'larkspur_verdict_seconds_count{instance="good", verdict="available"}', values: 0+5x30 }
    alert_rule_test:
      - eval_time: 25m
        alertname: LarkspurMissingDeadlines
        exp_alerts:
          - exp_labels: { instance: late, severity: warn }
            exp_annotations:
              summary: More than a tenth of the slots were not "available" by the deadline. See the verdicts by reason.

  - name: a failing disk pages once, and not again as "not ready"
    interval: 1m
    input_series:
      - { series: 'larkspur_disk_failing{instance="a"}', values: 1x5 }
      - { series: 'larkspur_ready{instance="a"}', values: 0x5 }
      - { series: 'larkspur_custody_backlog_slots{instance="a"}', values: 0x5 }
    alert_rule_test:
      - { eval_time: 4m, alertname: LarkspurNotReady, exp_alerts: [] }
      - eval_time: 4m
        alertname: LarkspurDiskFailing
        exp_alerts:
          - exp_labels: { instance: a, severity: page }
            exp_annotations:
              summary: The disk is full, failing or hung, so custody or votes are being lost. The node recovers when the disk does.

  - name: an archive that was mended warns, and one that cannot be pages once
    interval: 1m
    input_series:
      - { series: 'larkspur_gateway_mended_total{instance="a"}', values: 0 0 1x3 }
      - { series: 'larkspur_gateway_missed_slots_total{instance="a"}', values: 0x5 }
      - { series: 'larkspur_gateway_damaged_slots{instance="a"}', values: 0x5 }
      - { series: 'larkspur_gateway_damaged_slots{instance="b"}', values: 2x5 }
      - { series: 'larkspur_ready{instance="b"}', values: 0x5 }
      - { series: 'larkspur_disk_failing{instance="b"}', values: 0x5 }
      - { series: 'larkspur_custody_backlog_slots{instance="b"}', values: 0x5 }
    alert_rule_test:
      - { eval_time: 4m, alertname: LarkspurNotReady, exp_alerts: [] }
      - { eval_time: 4m, alertname: LarkspurArchiveIncomplete, exp_alerts: [] }
      - eval_time: 4m
        alertname: LarkspurArchiveMended
        exp_alerts:
          - exp_labels: { instance: a, severity: warn }
            exp_annotations:
              summary: The archive had lost or damaged something of the last hour. That is mended, but older slots cannot be.
      - eval_time: 4m
        alertname: LarkspurArchiveDamaged
        exp_alerts:
          - exp_labels: { instance: b, severity: page }
            exp_annotations:
              summary: The archive has lost something that no custodian gives back. Restore the slots that the log names from a backup.

  - name: one unconfirmed "available" pages, and an unconfirmed "unavailable" does not
    interval: 1m
    input_series:
      - { series: 'larkspur_confirmations_total{instance="fooled", ground="counted", outcome="unconfirmed"}', values: 0x4 1x50 }
      - { series: 'larkspur_confirmations_total{instance="denied", ground="none", outcome="unconfirmed"}', values: 0+1x55 }
      - { series: 'larkspur_confirmations_total{instance="good", ground="counted", outcome="confirmed"}', values: 0+1x55 }
      - { series: 'larkspur_confirmations_total{instance="good", ground="counted", outcome="unconfirmed"}', values: 0x55 }
    alert_rule_test:
      - { eval_time: 4m, alertname: LarkspurAvailableButUnconfirmed, exp_alerts: [] }
      - eval_time: 6m
        alertname: LarkspurAvailableButUnconfirmed
        exp_alerts:
          - exp_labels: { instance: fooled, ground: counted, severity: page }
            exp_annotations:
              summary: The node said "available" and then could not fetch the blob. It was fooled, or its link is flooded or too slow. The log has the slot.
      - { eval_time: 45m, alertname: LarkspurAvailableButUnconfirmed, exp_alerts: [] }

  - name: halted signers page, and so does a dead relay, even if the gateway has restarted since
    interval: 1m
    input_series:
      - { series: 'larkspur_settlement_overdue_roots{instance="halted"}', values: 0x20 }
      - { series: 'larkspur_settlement_overdue_handovers{instance="halted"}', values: 1x20 }
      - { series: 'larkspur_settlement_term_expiry_timestamp_seconds{instance="dead"}', values: 100x4 200x20 }
      - { series: 'larkspur_settlement_contract_expiry_timestamp_seconds{instance="dead"}', values: 100 0x24 }
      - { series: 'larkspur_settlement_term_expiry_timestamp_seconds{instance="relayed"}', values: 100x4 200x20 }
      - { series: 'larkspur_settlement_contract_expiry_timestamp_seconds{instance="relayed"}', values: 100x6 200x18 }
      - { series: 'larkspur_settlement_term_expiry_timestamp_seconds{instance="no-contract"}', values: 100x4 200x20 }
      - { series: 'larkspur_settlement_contract_expiry_timestamp_seconds{instance="no-contract"}', values: 0x25 }
    alert_rule_test:
      - eval_time: 6m
        alertname: LarkspurSignersHalted
        exp_alerts:
          - exp_labels: { instance: halted, severity: page }
            exp_annotations:
              summary: Signers are not certifying. If their term expires without a handover, the settlement contract is dead for good.
      - eval_time: 16m
        alertname: LarkspurContractBehind
        exp_alerts:
          - exp_labels: { instance: dead, severity: page }
            exp_annotations:
              summary: The settlement contract has not followed the chain to its present term, and is dead for good if its own expires. See the relays' logs.

  - name: a durable put that is unknown or has waited long warns, and a busy line does not
    interval: 1m
    input_series:
      - { series: 'larkspur_gateway_longest_wait_seconds{instance="stuck"}', values: 0+60x30 }
      - { series: 'larkspur_gateway_longest_wait_seconds{instance="busy"}', values: 70x30 }
      - { series: 'larkspur_gateway_unknown_puts{instance="unknown"}', values: 0x20 1x9 }
    alert_rule_test:
      - { eval_time: 19m, alertname: LarkspurPutsStuck, exp_alerts: [] }
      - eval_time: 28m
        alertname: LarkspurPutsStuck
        exp_alerts:
          - exp_labels: { instance: stuck, severity: warn }
            exp_annotations: &stuck
              summary: A durable put is stuck, and its client's later ones may wait for it. The gateway's log names it, and its status says why.
          - { exp_labels: { instance: unknown, severity: warn }, exp_annotations: *stuck }
