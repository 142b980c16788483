#include "app/config/setting_table.h"

#include <algorithm>

namespace lockstep {
namespace {

using enum SettingRow::Trait;

/// Returns whether the two differed.
template <class Value>
bool hold_value(const Value& running, Value& fresh) {
  return std::exchange(fresh, running) != running;
}

/// A name is compared as it is written, whatever it has come to stand for.
template <class Listen>
bool hold_listen(const Listen& running, Listen& fresh, const std::optional<HostPort>& running_name,
                 std::optional<HostPort>& fresh_name) {
  const bool has_other_address = hold_value(running, fresh);
  return hold_value(running_name, fresh_name) || (has_other_address && !running_name);
}

template <class Value>
auto held(Value Config::* field) {
  return [field](const Config& running, Config& fresh) {
    return hold_value(running.*field, fresh.*field);
  };
}

template <class Table, class Value>
auto held(Table Config::* table, Value Table::* field) {
  return [table, field](const Config& running, Config& fresh) {
    return hold_value(running.*table.*field, fresh.*table.*field);
  };
}

template <class Value>
auto held(Value ViewerSettings::* field) {
  return [field](const Config& running, Config& fresh) {
    return running.viewers && fresh.viewers &&
           hold_value(*running.viewers.*field, *fresh.viewers.*field);
  };
}

template <class Value>
auto held(Value FeedSettings::* field) {
  return [field](const FeedSettings& running, FeedSettings& fresh) {
    return hold_value(running.*field, fresh.*field);
  };
}

bool hold_node_listen(const Config& running, Config& fresh) {
  return hold_listen(running.listen, fresh.listen, running.listen_names.node,
                     fresh.listen_names.node);
}

bool hold_status_listen(const Config& running, Config& fresh) {
  return hold_listen(running.status.listen, fresh.status.listen, running.listen_names.status,
                     fresh.listen_names.status);
}

/// A table that has gone is not held, so that its tokens end at once.
bool hold_viewers_listen(const Config& running, Config& fresh) {
  if (!running.viewers) return std::exchange(fresh.viewers, std::nullopt).has_value();
  return !fresh.viewers || hold_listen(running.viewers->listen, fresh.viewers->listen,
                                       running.listen_names.viewers, fresh.listen_names.viewers);
}

bool hold_lines(const Config& running, Config& fresh) {
  fresh.node.lines = running.node.lines;
  return hold_value(running.lines, fresh.lines);
}

bool hold_public_address(const Config& running, Config& fresh) {
  fresh.node.public_address = running.node.public_address;
  return hold_value(running.public_name, fresh.public_name);
}

/// A latency that goes with another `encoder_delay` may be too short for the one that runs.
bool hold_latency(const FeedSettings& running, FeedSettings& fresh) {
  return running.encoder_delay != fresh.encoder_delay && hold_value(running.latency, fresh.latency);
}

bool hold_encoder_delay(const FeedSettings& running, FeedSettings& fresh) {
  if (!hold_value(running.encoder_delay, fresh.encoder_delay)) return false;
  fresh.is_delay_stated = running.is_delay_stated;
  return true;
}

std::vector<SettingRow> make_rows() {
  std::vector<SettingRow> rows{
      {"region", 0, held(&Config::node, &NodeSettings::region)},
      {"site", 0, held(&Config::node, &NodeSettings::site)},
      {"listen", kAddress | kLinks, hold_node_listen},
      {"tcp_listen", kAddress, held(&Config::tcp_listen)},
      {"lines", kAddress | kLinks, hold_lines},
      {"public_address", kAddress | kLinks, hold_public_address},
      {"uplink", 0, held(&Config::node, &NodeSettings::uplink_bps)},
      {"downlink", 0, held(&Config::node, &NodeSettings::downlink_bps)},
      {"trusted_clock", 0, held(&Config::node, &NodeSettings::trusted_clock)},
      {"realtime", 0, held(&Config::realtime)},
      {"threads", 0, held(&Config::threads)},
      {"state_dir", kOwnFile, held(&Config::state_dir)},
      {"latency", 0, {}, hold_latency},
      {"encoder_delay", kTimes, {}, hold_encoder_delay},
      {"packet_size", 0, {}, held(&FeedSettings::packet_bytes)},
      {"standby", 0, {}, held(&FeedSettings::standby)},
      {"viewers.listen", kAddress, hold_viewers_listen},
      {"viewers.threads", 0, held(&ViewerSettings::threads)},
      {"viewers.max_connections", 0, held(&ViewerSettings::max_connections)},
      {"viewers.program", 0, held(&ViewerSettings::selection)},
      {"viewers.audio", 0, held(&ViewerSettings::selection)},
      {"status.listen", kAddress, hold_status_listen},
      {"status.names", 0, held(&Config::status, &StatusSettings::names)},
      {"status.tokens", 0, held(&Config::status, &StatusSettings::tokens)},
      {"status.others", 0, held(&Config::status, &StatusSettings::others)},
      {"status.monitors", 0, held(&Config::status, &StatusSettings::monitors)},
      {"join", kLinks},
  };
  for (const char* key : {"key", "rights", "revocations", "planned_at", "allow_paths"})
    rows.push_back({key, kOwnFile});
  for (const char* key : {"keep_records",
                          "tcp_join",
                          "proxy",
                          "priority",
                          "sealed_feeds",
                          "srt_listen",
                          "takers",
                          "feeds",
                          "input",
                          "slate",
                          "outputs",
                          "channel.outputs",
                          "channel.feed",
                          "viewers.tokens",
                          "viewers.signing_keys",
                          "viewers.open",
                          "viewers.delay",
                          "viewers.programmes",
                          "status.check_content",
                          "status.players"}) {
    rows.push_back({key});
  }
  return rows;
}

std::string told_as(std::string_view key) {
  if (key.starts_with("viewers."))
    return "[viewers] listen, threads, max_connections, program and audio";
  return std::string(key.starts_with("status.") ? "[status]" : key);
}

bool has_trait(std::string_view told, SettingRow::Trait trait) {
  if (told.starts_with("feeds.")) told.remove_prefix(told.rfind('.') + 1);
  const auto row = std::ranges::find(setting_rows(), told, &SettingRow::key);
  return row != setting_rows().end() && row->has(trait);
}

}  // namespace

std::span<const SettingRow> setting_rows() {
  static const std::vector<SettingRow> kRows = make_rows();
  return kRows;
}

ConfigInForce::ConfigInForce(const Config& running, Config fresh) : config(std::move(fresh)) {
  for (const SettingRow& row : setting_rows()) {
    if (row.hold && row.hold(running, config) && std::ranges::count(waiting, told_as(row.key)) == 0)
      waiting.push_back(told_as(row.key));
  }
  for (FeedConfig& feed : config.feeds) {
    const std::string& name = feed.settings.name;
    const FeedConfig* open = running.find_feed(name);
    if (open == nullptr) continue;
    const std::string table =
        name == config.credentials.certificate.feed ? "" : "feeds." + name + ".";
    for (const SettingRow& row : setting_rows()) {
      if (row.hold_in_feed && row.hold_in_feed(open->settings, feed.settings))
        waiting.push_back(table + std::string(row.key));
    }
  }
}

bool bears_on_links(const std::string& key) { return has_trait(key, kLinks); }

// A new program would have no time to try new links.
bool rules_out_upgrade(const std::string& key) {
  return has_trait(key, kLinks) || has_trait(key, kTimes);
}

}  // namespace lockstep
