#include "app/plan/names.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep {

bool contains(const std::vector<std::string>& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

bool is_slip(std::string_view one, std::string_view other) {
  // Of the word in which they differ, the letters that they share.
  size_t before = 0;
  size_t after = 0;
  for (; !one.empty() && other.starts_with(one.front()); one.remove_prefix(1)) {
    before = std::isalpha(static_cast<unsigned char>(one.front())) != 0 ? before + 1 : 0;
    other.remove_prefix(1);
  }
  for (; !one.empty() && other.ends_with(one.back()); one.remove_suffix(1)) {
    after = std::isalpha(static_cast<unsigned char>(one.back())) != 0 ? after + 1 : 0;
    other.remove_suffix(1);
  }
  if (before + after + std::max(one.size(), other.size()) < 4) return false;
  const std::string rest = std::string(one) + std::string(other);
  if (rest.empty() || rest.find_first_of("0123456789") != std::string::npos) return false;
  return (one.size() <= 1 && other.size() <= 1) ||
         (one.size() == 2 && other.size() == 2 && one[0] == other[1] && one[1] == other[0]);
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
