#include "core/control/held_right.h"

#include <fmt/format.h>

#include "core/control/hubs.h"

namespace lockstep {
namespace {

HeldRights rights_in(const Edit& grants) {
  const std::string holder(fact::word(grants.key, 2));
  if (!grants.value || is_for_takers(holder)) return {};
  const GrantsFact all = unpack<GrantsFact>(*grants.value).value_or(GrantsFact{});
  HeldRights rights;
  for (const GrantsFact::Feed& feed : all.feeds) rights.insert({holder, {}, feed});
  for (const std::string& match : all.matches) rights.insert({holder, match});
  return rights;
}

}  // namespace

HeldRights added_by(std::span<const Edit> edits, const FactMap& facts) {
  HeldRights added;
  for (const Edit& edit : edits) {
    if (edit.key.starts_with(fact::kGrants))
      added.merge(minus(rights_in(edit), rights_in(facts.edit_to_keep(edit.key))));
  }
  return added;
}

HeldRights only_in(const FactMap& one, const FactMap& other) {
  return added_by(other.edits_towards(one, fact::kGrants), other);
}

bool states(const FactMap& table, const HeldRight& right) {
  return rights_in(table.edit_to_keep(fact::key(fact::kGrants, right.holder))).contains(right);
}

std::string describe(const HeldRights& rights, std::string_view verb) {
  std::map<std::string, std::vector<std::string_view>> holders;
  for (const HeldRight& right : rights) {
    const std::string feed = right.feed.name == kEvery ? "every feed" : right.feed.name;
    holders[right.match + feed + period_text(right.feed.period)].push_back(
        right.holder == kEvery ? std::string_view("every edge") : right.holder);
  }
  std::string lines;
  for (const auto& [what, names] : holders)
    lines += fmt::format("  {} is {} {}\n", what, verb, fmt::join(names, ", "));
  return lines;
}

}  // namespace lockstep
