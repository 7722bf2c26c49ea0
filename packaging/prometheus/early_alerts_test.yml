# Run with: scripts/promtool test rules packaging/prometheus/early_alerts_test.yml
# Each host last renews at 4 s or so, and a warning must come before its expiry.
rule_files: [alerts.yml]
evaluation_interval: 1s
tests:
  # With the quick timers, the daemon of a dies, that of b hangs, and that of c restarts.
  - interval: 1s
    input_series:
      - {series: 'up{job="tenure",instance="b"}', values: '1x4 0x5'}
      - {series: 'tenure_up{job="tenure",instance="a"}', values: '1x4 0x5'}
      - {series: 'tenure_up{job="tenure",instance="b"}', values: '1x4 stale'}
      - {series: 'tenure_up{job="tenure",instance="c"}', values: '1x6 0 1x2'}
      - {series: 'tenure_renewal_age_seconds{job="tenure",instance="a"}', values: '0.5x4 stale'}
      - {series: 'tenure_renewal_age_seconds{job="tenure",instance="b"}', values: '0.5x4 stale'}
      - {series: 'tenure_renewal_age_seconds{job="tenure",instance="c"}', values: '0.5x6 stale'}
      - {series: 'tenure_expiry_time_seconds{job="tenure",instance="a"}', values: '5.5x4 stale'}
      - {series: 'tenure_expiry_time_seconds{job="tenure",instance="b"}', values: '5.5x4 stale'}
      - {series: 'tenure_expiry_time_seconds{job="tenure",instance="c"}', values: '5.5x6 stale'}
    promql_expr_test:
      - expr: &firing count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 7s
        exp_samples: [{labels: '{instance="a"}', value: 1}, {labels: '{instance="b"}', value: 1}]

  # With the default timers, a daemon hangs. Every other scrape times out.
  - interval: 5s
    input_series:
      - {series: 'up{job="tenure",instance="a"}', values: '1 1 0 1 0 1 0'}
      - {series: 'tenure_up{job="tenure",instance="a"}', values: '1 1 stale 0 stale 0 stale'}
      - {series: 'tenure_renewal_age_seconds{job="tenure",instance="a"}', values: '1 1 stale'}
      - {series: 'tenure_expiry_time_seconds{job="tenure",instance="a"}', values: '34 34 stale'}
    promql_expr_test:
      - {expr: *firing, eval_time: 15s}
      - {expr: *firing, eval_time: 20s, exp_samples: &only_a [{labels: '{instance="a"}', value: 1}]}
      - {expr: *firing, eval_time: 25s, exp_samples: *only_a}

  # Scrapes that are 5 s apart are too few for the quick timers, and will do for the fast ones.
  - interval: 5s
    input_series:
      - {series: 'up{job="tenure",instance="a"}', values: '1x40'}
      - {series: 'up{job="tenure",instance="b"}', values: '1x40'}
      - {series: 'tenure_expiry_time_seconds{job="tenure",instance="a"}', values: '5.5x40'}
      - {series: 'tenure_expiry_time_seconds{job="tenure",instance="b"}', values: '20x40'}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m, exp_samples: *only_a}
