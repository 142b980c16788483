#include "app/config/held_settings.h"

#include <toml++/toml.h>

#include <sstream>

namespace lockstep {
namespace {

/// A key that `from` lacks is removed.
void copy_keys(const toml::table* from, toml::table& to,
               std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    to.erase(key);
    if (const toml::node* value = from != nullptr ? from->get(key) : nullptr)
      to.insert(key, *value);
  }
}

std::string written(const toml::table& settings) {
  std::ostringstream text;
  text << settings << '\n';
  return text.str();
}

}  // namespace

std::string settings_until_restart(std::string_view held, std::string_view fresh) {
  const toml::table before = toml::parse(held);
  const toml::table after = toml::parse(fresh);
  toml::table running = after;
  copy_keys(&before, running,
            {"join", "region", "site", "listen", "lines", "public_address", "uplink", "downlink",
             "trusted_clock", "realtime", "threads", "status"});
  if (toml::table* status = running["status"].as_table())
    copy_keys(after["status"].as_table(), *status, {"check_content"});
  if (!before.contains("viewers")) running.erase("viewers");
  if (toml::table* viewers = running["viewers"].as_table())
    copy_keys(before["viewers"].as_table(), *viewers,
              {"listen", "threads", "max_connections", "program", "audio"});
  return written(running);
}

std::string settings_at_addresses(std::string_view held, std::string_view fresh) {
  const toml::table before = toml::parse(held);
  toml::table mixed = toml::parse(fresh);
  copy_keys(&before, mixed, {"listen", "lines", "public_address"});
  if (!before.contains("viewers")) mixed.erase("viewers");
  for (const std::string_view server : {"status", "viewers"}) {
    if (toml::table* table = mixed[server].as_table())
      copy_keys(before[server].as_table(), *table, {"listen"});
  }
  return written(mixed);
}

}  // namespace lockstep
