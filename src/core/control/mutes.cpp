#include "core/control/mutes.h"

#include <fmt/format.h>

#include "core/control/fact_keys.h"

namespace lockstep {
namespace {

void require_planned(const FactMap& facts, const std::vector<std::string>& names) {
  const Rights table = table_in(facts).value_or(Rights{});
  std::set<std::string> known;
  for (const Rights::Host& host : table.placed_hosts()) known.insert({host.name, host.site});
  for (const std::string& name : names) {
    if (!is_valid_name(name) || (!known.empty() && !known.contains(name)))
      throw RefusedChange("the plan has no site or host named " + name);
  }
}

}  // namespace

Change change_of_mute(const FactMap& facts, const MuteOrder& order, UtcTime date,
                      const std::string& author) {
  if (order.length > MuteOrder::kLongest)
    throw RefusedChange("a mute lasts at most 31 days; for longer, take the site out of the plan");
  const std::set<std::string> names(order.names.begin(), order.names.end());
  const auto running = mutes_in(facts, date);
  std::vector<std::string> unmuted;
  std::ranges::copy_if(names, std::back_inserter(unmuted),
                       [&](const std::string& name) { return !running.contains(name); });
  require_planned(facts, unmuted);

  const Period period{date, date + order.length.value_or(0s)};
  const std::string who = names.size() > 3 ? fmt::format("{} sites or hosts", names.size())
                                           : fmt::to_string(fmt::join(names, ", "));
  Change change{.summary = order.length ? fmt::format("the alarms of {} are muted until {}", who,
                                                      date_text(period.until))
                                        : fmt::format("the alarms of {} are armed", who)};
  // Those that have run out go now, or a year of them would stay in every server's memory.
  for (const auto& [key, value] : facts.under(fact::kMute)) {
    const std::string name(fact::word(key, 1));
    if (!running.contains(name) && !names.contains(name)) change.edits.push_back({key});
  }
  for (const std::string& name : names) {
    Edit& edit = change.edits.emplace_back(Edit{fact::key(fact::kMute, name)});
    if (order.length) edit.value = pack(MuteFact{period, author});
  }
  return change;
}

std::map<std::string, MuteFact, std::less<>> mutes_in(const FactMap& facts, UtcTime date) {
  std::map<std::string, MuteFact, std::less<>> mutes;
  for (const auto& [key, value] : facts.under(fact::kMute)) {
    if (auto mute = unpack<MuteFact>(*value); mute && date < mute->period.until)
      mutes.emplace(fact::word(key, 1), *std::move(mute));
  }
  return mutes;
}

std::string line_for_mute(const std::string& name, const MuteFact& mute) {
  return fmt::format("{} is muted until {} (by {}, {})", name, date_text(mute.period.until),
                     mute.signed_by, date_text(mute.period.from));
}

}  // namespace lockstep
