#include "app/plan/sizing.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/base/utc_text.h"
#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Sizing : public testing::Test {
 protected:
  void size(const std::string& relays, size_t shops, const std::string& tail = "") {
    std::string text = R"(name = "cup"
[feeds]
a = { sources = "venue", input = "rtp://127.0.0.1:5000", rate = "10 Mbps" }
b = { sources = "venue", input = "rtp://127.0.0.1:5010", rate = "5 Mbps" }
[sources]
venue = { address = "192.0.2.1" }
[relays]
)" + relays + "\n[edges]\n";
    for (size_t shop = 0; shop < shops; ++shop)
      text += fmt::format("shop-{} = {{ region = 'eu' }}\n", shop);
    Document document(folder.path() / "cup.toml", text + tail);
    plan = read_plan(document);
    loads = loads_of(plan, parse_utc("2027-06-01").value());
  }
  [[nodiscard]] const LineLoad& of(std::string_view host) const {
    return *std::ranges::find(loads, host, &LineLoad::host);
  }

  lab::WorkFolder folder;
  Plan plan;
  std::vector<LineLoad> loads;
};

TEST_F(Sizing, OneThinRelayIsShortAndItsDeathFallsOnTheSource) {
  size("one = { address = '192.0.2.2', uplink = '100 Mbps' }", 200);
  EXPECT_NEAR(of("one").peak_bps, 200 * 19.5e6, 1);
  EXPECT_NEAR(of("venue").peak_bps, 24e6, 1);
  EXPECT_NEAR(of("venue").after_failure_bps, 200 * 19.5e6, 1);
  EXPECT_NEAR(of("shop-7").bytes_in_month, 19.5e6 / 8 * 30 * 86400, 1e3);
  EXPECT_THAT(warn_of_loads(plan, loads),
              ElementsAre("an uplink of 100.0 Mbps cannot carry 3900.0 Mbps: one"));
  EXPECT_THAT(table_of_loads(loads), HasSubstr("shop-0 and 199 more\n"));
}

TEST_F(Sizing, ARegionsRelaysShareItByTheirUplinks) {
  size(R"(big = { address = '192.0.2.2', region = 'eu', uplink = '300 Mbps' }
small = { address = '192.0.2.3', region = 'eu', uplink = '100 Mbps' }
far = { address = '192.0.2.4', region = 'sa', uplink = '100 Mbps' })",
       10);
  EXPECT_NEAR(of("small").peak_bps, 195e6 / 4, 1);
  EXPECT_NEAR(of("small").after_failure_bps, 195e6, 1);
  EXPECT_EQ(of("far").after_failure_bps, 0);
  EXPECT_THAT(
      warn_of_loads(plan, loads),
      ElementsAre("an uplink of 100.0 Mbps cannot carry 195.0 Mbps once a relay has died: small"));
}

TEST_F(Sizing, AFeedThatAnEdgeDoesNotDrawAsksForNothing) {
  size("one = { address = '192.0.2.2' }", 0, "oslo = { feeds.b.outputs = 'udp://127.0.0.1:6000' }");
  EXPECT_NEAR(of("oslo").peak_bps, 6.5e6, 1);
}

TEST_F(Sizing, OnlyMatchesThatOverlapAddUp) {
  size("one = { address = '192.0.2.2' }", 1, R"([matches]
past = { feeds = ["a", "b"], from = 2027-05-01T12:00:00Z, until = 2027-05-01T14:00:00Z }
first = { feeds = "a", from = 2027-08-14T12:00:00Z, until = 2027-08-14T14:00:00Z }
second = { feeds = "b", from = 2027-08-14T16:00:00Z, until = 2027-08-14T18:00:00Z }
[[rights]]
matches = ["past", "first", "second"]
to = "*")");
  EXPECT_NEAR(of("shop-0").peak_bps, 13e6, 1);
  EXPECT_NEAR(of("shop-0").bytes_in_month, 19.5e6 / 8 * 7205, 1e3);
}

TEST_F(Sizing, AStandingRightCountsForThirtyDaysHoweverFarOffTheNextMatchIs) {
  size("one = { address = '192.0.2.2' }", 1, R"([matches]
final = { feeds = "a", from = 2030-07-21T18:00:00Z, until = 2030-07-21T21:00:00Z })");
  EXPECT_NEAR(of("shop-0").bytes_in_month, 19.5e6 / 8 * 30 * 86400, 1e3);
}

}  // namespace
}  // namespace lockstep
