#include "app/plan/titles.h"

#include <algorithm>

#include "app/plan/names.h"

namespace lockstep {
namespace {

constexpr size_t kLongestTitle = 100;

}  // namespace

std::map<std::string, std::string> read_titles(const Setting& table, const Plan& plan) {
  std::vector<std::string> known;
  std::ranges::transform(plan.matches, std::back_inserter(known), &Rights::Match::name);
  for (const PlannedHost& host : plan.hosts) {
    if (host.role == Role::kEdge) known.push_back(host.site);
    for (const auto& [taker, feeds] : host.takers) known.push_back(taker);
  }
  std::map<std::string, std::string> titles;
  for (const auto& [name, setting] : table.entries()) {
    const std::string title = setting.node().value_or(std::string{});
    const auto is_control = [](unsigned char byte) { return std::iscntrl(byte) != 0; };
    if (title.empty() || title.size() > kLongestTitle || std::ranges::any_of(title, is_control)) {
      setting.reject("a table of texts in quotes, each one line of 1 to 100 bytes");
    } else if (check_known(setting, name, "site or match", known)) {
      titles[name] = title;
    }
  }
  return titles;
}

}  // namespace lockstep
