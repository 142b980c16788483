# Alertmanager's settings for alerts.yml. Replace the two webhooks with your pager and your chat.
route:
  receiver: chat
  # Many sites that fail alike, with no cause that Lockstep can name, are still one message.
  group_by: [alertname]
  group_wait: 10s
  group_interval: 30s
  repeat_interval: 4h
  routes:
    - matchers: [severity="critical"]
      receiver: pager

inhibit_rules:
  - source_matchers: [severity="critical", site!=""]
    target_matchers: [severity="warning"]
    equal: [site]

receivers:
  - name: pager
    webhook_configs: [{url: "http://127.0.0.1:9095/pager"}]
  - name: chat
    webhook_configs: [{url: "http://127.0.0.1:9095/chat"}]
