#include "core/control/control_order.h"

#include <fmt/format.h>

#include "core/base/nearest_word.h"
#include "core/control/fact_keys.h"

namespace lockstep {
namespace {

void require_planned_host(const FactMap& facts, const std::string& name, Role role) {
  const auto host = facts.get<HostFact>(fact::key(fact::kHost, name));
  // A source can be an edge's supplier too.
  if (facts.under(fact::kHost).empty() ||
      (host && (host->role == Role::kEdge) == (role == Role::kEdge)))
    return;
  throw RefusedChange(fmt::format("the plan has no {} named {}", to_string(role), name));
}

void require_known_feed(const FactMap& facts, const std::string& feed,
                        std::span<const std::string> published) {
  if (feed.empty() || feed == kEvery || facts.contains(fact::key(fact::kFeed, feed)) ||
      std::ranges::count(published, feed) > 0)
    return;
  if (facts.under(fact::kFeed).empty()) {
    if (published.empty()) return;
    throw RefusedChange("no source is known to have a feed named " + feed);
  }
  const auto match = facts.get<MatchFact>(fact::key(fact::kMatch, feed));
  throw RefusedChange(fmt::format(
      "the plan has no feed named {}{}", feed,
      match ? fmt::format("; that match is on {}", fmt::join(match->feeds, ", ")) : ""));
}

bool is_like_a_planned_host(const FactMap& facts, const std::string& name) {
  std::set<std::string_view> hosts;
  for (const auto& [key, value] : facts.under(fact::kHost)) hosts.insert(fact::word(key, 2));
  return nearest_word(name, hosts).has_value();
}

void require_planned_hosts(const FactMap& facts, const ControlRecord& control) {
  // A relay that the plan has never had is just what one may need to ban, and at once.
  if (control.kind == RecordKind::kBan && is_like_a_planned_host(facts, control.subject))
    require_planned_host(facts, control.subject, Role::kRelay);
  if (control.kind != RecordKind::kPin) return;
  require_planned_host(facts, control.subject, Role::kEdge);
  if (control.in_force) require_planned_host(facts, control.argument, Role::kRelay);
}

}  // namespace

Change change_of_control(const FactMap& facts, const DeskRequest& request, UtcTime date,
                         const std::string& author, std::span<const std::string> scope,
                         std::span<const std::string> published) {
  const ControlRecord& control = request.records.front();
  // What is in the log can be undone, even once the plan has dropped its names.
  const auto undoes = [&](std::string_view feed) {
    return !control.in_force && facts.contains(fact::control(feed, control.kind, control.subject));
  };
  if (!undoes(request.name)) require_known_feed(facts, request.name, published);
  const auto is_undone = [&](const auto& held) { return undoes(fact::word(held.first, 1)); };
  const auto is_alike = [&](const auto& held) {
    return fact::word(held.first, 2) == fact::word_for(control.kind);
  };
  // A slip in an undoing does harm only if it leaves another in force.
  const auto controls = facts.under(fact::kControl);
  const bool matters = control.in_force || (std::ranges::any_of(controls, is_alike) &&
                                            std::ranges::none_of(controls, is_undone));
  // A host may also have been admitted by hand.
  if (matters && !request.is_forced) require_planned_hosts(facts, control);

  const Period period = request.period(date);
  Change change{.summary = describe(control) + period_text({.until = period.until})};
  if (!request.name.empty()) change.summary += fmt::format(" (feed {})", request.name);
  for (const std::string& feed : request.name.empty() ? scope : std::span(&request.name, 1)) {
    std::ranges::move(edits_for_control(facts, control, feed, period, author),
                      std::back_inserter(change.edits));
  }
  return change;
}

}  // namespace lockstep
