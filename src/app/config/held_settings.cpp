#include "app/config/held_settings.h"

#include <toml++/toml.h>

#include <sstream>

#include "app/config/setting_table.h"

namespace lockstep {
namespace {

/// The settings `fresh`, but with those keys as they are in `held`, or absent as they are there.
std::string mixed_settings(std::string_view held, std::string_view fresh,
                           bool (*is_held)(const SettingRow&)) {
  const toml::table before = toml::parse(held);
  toml::table mixed = toml::parse(fresh);
  if (!before.contains("viewers")) mixed.erase("viewers");
  if (before.contains("status")) mixed.emplace<toml::table>("status");
  for (const SettingRow& row : setting_rows()) {
    const size_t dot = row.key.find('.');
    toml::table* table =
        dot == std::string_view::npos ? &mixed : mixed[row.key.substr(0, dot)].as_table();
    if (table == nullptr || row.has(SettingRow::kOwnFile) || !is_held(row)) continue;
    const std::string_view key = row.key.substr(dot + 1);
    table->erase(key);
    if (const toml::node* value = before.at_path(row.key).node()) table->insert(key, *value);
  }
  std::ostringstream text;
  text << mixed << '\n';
  return text.str();
}

}  // namespace

std::string settings_until_restart(std::string_view held, std::string_view fresh) {
  return mixed_settings(
      held, fresh, [](const SettingRow& row) { return row.hold || row.has(SettingRow::kLinks); });
}

std::string settings_at_addresses(std::string_view held, std::string_view fresh) {
  return mixed_settings(held, fresh,
                        [](const SettingRow& row) { return row.has(SettingRow::kAddress); });
}

}  // namespace lockstep
