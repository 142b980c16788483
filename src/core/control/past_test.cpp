#include "core/control/past.h"

#include <gtest/gtest.h>

#include "core/control/decisions.h"

namespace lockstep {
namespace {

constexpr UtcTime kNoon{1'800'000'000s};

Rights two_matches() {
  return {.feeds = {"a"},
          .hosts = {{.name = "oslo", .feeds = {"a"}}},
          .matches = {{"semi", {"a"}, {kNoon, kNoon + 2h}}, {"final", {"a"}, {kNoon + 24h}}},
          .match_grants = {{"semi", {"oslo"}}}};
}

TEST(Past, AChangeToWhatIsStillToComeStoresNothingMore) {
  Rights table = two_matches();
  const FactMap facts = facts_of(table);
  table.match_grants.push_back({"final", {"oslo"}});
  const std::vector<Edit> plain = edits_for_table(facts, facts_of(table), {});
  std::vector<Edit> edits = plain;
  keep_past(facts, edits, kNoon + 1h);
  EXPECT_EQ(edits, plain);
}

TEST(Past, AnOnAirThatAMatchHasEndedStaysEnded) {
  Rights table = two_matches();
  FactMap facts = facts_of(table);
  facts.apply(edits_for_control(facts, {.kind = RecordKind::kOffAir, .in_force = false}, kEvery,
                                {kNoon + 1h}, "desk"));
  table.matches.erase(table.matches.begin());
  table.match_grants.clear();
  std::vector<Edit> edits = edits_for_table(facts, facts_of(table), {});
  keep_past(facts, edits, kNoon + 3h);
  facts.apply(edits);
  EXPECT_TRUE(Decisions({}, facts).is_off_air("a", kNoon + 4h));
}

}  // namespace
}  // namespace lockstep
