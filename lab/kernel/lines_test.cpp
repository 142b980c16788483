// Hosts with two lines, and the routing rules that docs/networks.md gives for them.

#include "lab/kernel/fixture.h"

namespace lockstep::test {
namespace {

using ::testing::AllOf;
using ::testing::ContainsRegex;

class LinesTest : public KernelTest {
 protected:
  /// Gives the host the interface `spare` at 10.1.N.2, which is `NAME-spare` at the router. As an
  /// ISP does, the router takes from each line only what bears that line's address.
  void add_spare_line(const std::string& name, int number) {
    change("", fmt::format(R"(
        ip link add {0}-spare gso_max_segs 1 type veth peer name spare gso_max_segs 1 netns {0}
        ip address add 10.1.{1}.1/24 dev {0}-spare
        ip link set {0}-spare up
        nft add rule inet router passing iifname {0} ip saddr != 10.0.{1}.2 drop
        nft add rule inet router passing iifname {0}-spare ip saddr != 10.1.{1}.2 drop)",
                           name, number));
    change(name, fmt::format(R"(
        ip address add 10.1.{0}.2/24 dev spare
        ip link set spare up
        ip route add default via 10.1.{0}.1 table 101
        ip rule add from 10.1.{0}.2 table 101)",
                             number));
  }

  /// The host is not told, as when the fault is at its ISP.
  void black_hole(const std::string& line) {
    change("", fmt::format("nft 'add rule inet router passing iifname {0} drop; "
                           "add rule inet router passing oifname {0} drop'",
                           line));
  }
};

TEST_F(LinesTest, AnEdgeTakesUpALineThatComesLateAndPlaysOnWhenTheFirstDies) {
  add("source", kSource);
  add("oslo", kOslo,
      "join = '10.0.1.2:7000'\nlines = ['wan', { interface = 'spare', costly = true }]");
  start();
  // It may say so before or after start() clears the log.
  ASSERT_TRUE(cluster->eventually([&] {
    return cluster->whole_log("oslo").find("the line spare is dead, so there is no spare") !=
           std::string::npos;
  }));
  add_spare_line("oslo", kOslo);
  EXPECT_THAT(cluster->doctor("oslo"), ContainsRegex("ok +line +The line spare reaches 1 of 1"));
  black_hole("oslo");
  EXPECT_TRUE(cluster->logs("oslo", "the line wan is dead"));
  expect_no_frame_lost();
}

TEST_F(LinesTest, ASourceIsFoundAndKeptByItsSecondLine) {
  add("source", kSource, "lines = ['10.0.1.2', '10.1.1.2']");
  add("north", kNorth, "join = '10.0.1.2:7000'");
  add_behind_nat("oslo", kOslo, "join = '10.0.2.2:7000'");
  add_spare_line("source", kSource);
  start();
  black_hole("source");
  EXPECT_THAT(cluster->doctor("oslo"),
              AllOf(ContainsRegex("ok +reach +source source at 10.1.1.2:7000"),
                    ContainsRegex("RISK +line +Line 1 of the 2 that source has")));
  EXPECT_TRUE(cluster->logs("source", "the line 10.0.1.2 is dead"));
  expect_no_frame_lost();
}

}  // namespace
}  // namespace lockstep::test
