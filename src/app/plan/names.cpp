#include "app/plan/names.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep {

bool contains(const std::vector<std::string>& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

bool check_known(const Setting& place, const std::string& name, std::string_view what,
                 const std::vector<std::string>& known) {
  if (contains(known, name)) return true;
  const auto nearest = nearest_word(name, {known.begin(), known.end()});
  place.complain(fmt::format("the plan has no {} named {:?}{}", what, name,
                             nearest ? fmt::format("; did you mean {}?", *nearest) : ""));
  return false;
}

std::vector<std::string> read_names(const Setting& setting, std::string_view what,
                                    const std::vector<std::string>& known) {
  std::vector<std::string> names;
  for (const Setting& item : setting.items()) {
    const std::optional<std::string> name = item.text("a list of names in quotes");
    if (!name || !check_known(item, *name, what, known)) continue;
    if (contains(names, *name)) {
      item.complain(*name + " is listed twice; remove one");
    } else {
      names.push_back(*name);
    }
  }
  if (setting.items().empty()) setting.reject("a list of one or more");
  return names;
}

}  // namespace lockstep
