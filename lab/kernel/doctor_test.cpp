// `lockstep doctor` against troubles that are staged on the real kernel.

#include <set>

#include "lab/kernel/fixture.h"

namespace lockstep::test {
namespace {

using ::testing::AllOf;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

class RealDoctorTest : public KernelTest {
 protected:
  void start_with_relays(const std::string& uplink) {
    const std::string relay = fmt::format("join = '10.0.1.2:7000'\nuplink = '{}'", uplink);
    internet->set_names("10.0.2.2 north.example\n2001:db8:2::2 north.example");
    add("source", kSource);
    add("north", kNorth, relay);
    add("south", kSouth, relay);
    add_behind_nat("oslo", kOslo, "join = 'north.example:7000'");
    add("rome", kRome, "join = 'north.example:7000'");
    start();
  }

  std::string doctor(const std::string& name, const std::string& launcher = "") {
    std::string said = cluster->doctor(name, launcher);
    fmt::print("{}", said);
    return said;
  }
};

TEST_F(RealDoctorTest, FindsNothingWrongWithAHealthySetUp) {
  start_with_relays("1 Gbps");
  for (const char* name : {"source", "north", "oslo"}) {
    // The timers and buffers of the machine that runs this test may really be poor.
    EXPECT_THAT(doctor(name),
                AllOf(ContainsRegex("ok +reach +relay south"),
                      Not(ContainsRegex("(RISK|BROKEN) +(set|key|rea|siz|lat|sta|clo|cap|nod)"))));
  }
  expect_no_frame_lost();
}

TEST_F(RealDoctorTest, NamesAClosedPortAndTooLittleUplink) {
  start_with_relays("4 Mbps");
  // An edge that finds its first relay full may play from the source for a while.
  ASSERT_TRUE(cluster->eventually([&] {
    return std::set{cluster->parent("oslo"), cluster->parent("rome")} ==
           std::set<std::string>{"north", "south"};
  }));
  EXPECT_THAT(doctor("oslo"),
              ContainsRegex("RISK +capacity .* must take 1 more, and they have room for 0"));
  change("", "nft add rule inet router passing iifname oslo-nat oifname south drop");
  EXPECT_THAT(doctor("oslo"), AllOf(HasSubstr("No link to the relay at 10.0.3.2:7000"),
                                    HasSubstr("no other relay to go to")));
}

TEST_F(RealDoctorTest, NamesAForwardedPortThatTheRelayWasNotToldOf) {
  add("source", kSource);
  add_behind_nat("north", kNorth, "join = '10.0.1.2:7000'");
  internet->at("north-nat", "nft add rule ip nat arriving udp dport 17000 dnat to 172.16.0.2:7000");
  add("oslo", kOslo, "join = '10.0.2.2:17000'");
  start();
  EXPECT_THAT(doctor("oslo"),
              ContainsRegex("north answers at 10.0.2.2:17000, .* set `public_address`"));
}

TEST_F(RealDoctorTest, NamesAHostThatFreezes) {
  add("oslo", kOslo, "join = '10.0.2.2:7000'");
  // A freeze before the doctor has begun to measure would show nothing.
  const std::string freeze =
      R"(sh -c 'said=$(mktemp); "$@" >$said 2>&1 & until [ -s $said ]; do sleep 0.05; done; )"
      R"(sleep 1; kill -STOP $!; sleep 0.1; kill -CONT $!; wait $!; code=$?; )"
      R"(cat $said; rm $said; exit $code' sh)";
  EXPECT_THAT(doctor("oslo", freeze), AllOf(ContainsRegex("BROKEN +timer .* frames are skipped"),
                                            HasSubstr("No relay or source can be reached")));
}

}  // namespace
}  // namespace lockstep::test
