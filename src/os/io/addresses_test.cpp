// Each thing that the manual promises of a URL's addresses, on each transport.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mount.h>

#include "os/io/lookout.h"
#include "os/io/test_tools.h"
#include "os/net/test_network.h"

namespace lockstep::io {
namespace {

std::string cable(const std::string& name, int network) {
  return fmt::format(
      "ip link add {0} up type veth peer name {0}-far && ip link set {0}-far up && "
      "ip address add 10.0.{1}.1/24 dev {0} && ip address add fd0{1}::1/64 dev {0} nodad",
      name, network);
}

/// Plays until the input has ten more frames.
bool flows(TestOutputs& output, TestInput& input) {
  ts::TestStream stream({.picture_bytes = 500, .keyframe_bytes = 2000});
  const size_t before = input.cuts.size();
  return input.run_until([&] {
    output.play({stream.next_frame()}, 15ms);
    output.outputs.take_deliveries();
    return input.cuts.size() > before + 10;
  });
}

class EachTransport : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (!network_) GTEST_SKIP() << "needs root and iproute2";
    // This thread, and those that it starts, see a hosts file of the test's own.
    name_decoder({});
    ASSERT_EQ(unshare(CLONE_NEWNS), 0);
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    ASSERT_EQ(mount((folder_ / "hosts").c_str(), "/etc/hosts", nullptr, MS_BIND, nullptr), 0);
  }
  void TearDown() override {
    if (!IsSkipped() && !HasFatalFailure()) umount("/etc/hosts");
  }

  void name_decoder(const std::vector<std::string>& addresses) const {
    std::ofstream hosts(folder_ / "hosts");
    for (const std::string& address : addresses) hosts << address << " decoder.test\n";
  }

  /// From now on a name that the hosts file lacks takes minutes.
  [[nodiscard]] std::unique_ptr<TestSocket> silence_name_servers() const {
    std::ofstream(folder_ / "resolv") << "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n";
    mount((folder_ / "resolv").c_str(), "/etc/resolv.conf", nullptr, MS_BIND, nullptr);
    return std::make_unique<TestSocket>(Address::v4(INADDR_LOOPBACK, 53));
  }

  static bool has_connection() { return GetParam() == "srt" || GetParam() == "rist"; }
  static std::string calling(const std::string& host, const std::string& options = "") {
    return fmt::format("{}://{}:5000?{}", GetParam(), host, options);
  }
  static std::string listening(const std::string& host, const std::string& options = "") {
    if (GetParam() == "rist") return calling("@" + host, "buffer=50&" + options);
    return calling(host, (GetParam() == "srt" ? "mode=listener&" : "") + options);
  }

 private:
  TestFolder folder_;
  TestNetwork network_{cable("red", 1) + " && " + cable("blue", 2)};
};

INSTANTIATE_TEST_SUITE_P(Addresses, EachTransport, testing::Values("udp", "rtp", "srt", "rist"),
                         [](const auto& scheme) { return scheme.param; });

TEST_P(EachTransport, SendsFromItsAddressAndPortWithItsTtlAndDscp) {
  ASSERT_TRUE(TestNetwork::run(
      "nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t "
      "c udp dport 5000 ip ttl 7 ip dscp 46 ip saddr 127.0.0.5 udp sport 4000 accept; "
      "add rule ip t c udp dport 5000 drop'"));
  TestInput input(listening("127.0.0.1"));
  TestOutputs output({calling("127.0.0.1", "localaddr=127.0.0.5&localport=4000&ttl=7&dscp=46")});
  EXPECT_TRUE(flows(output, input));
}

TEST_P(EachTransport, WorksOverIpv6) {
  TestInput input(listening("[fd01::1]"));
  TestOutputs output({calling("[fd01::1]", "localaddr=fd02::1")});
  EXPECT_TRUE(flows(output, input));
}

TEST_P(EachTransport, HearsOnlyItsOwnInterface) {
  TestInput red(listening("", "interface=red&open=1"));
  ASSERT_TRUE(red.logs("listening on"));
  TestOutputs to_blue({calling("10.0.2.1")});
  const LocalTime end = local_now() + 700ms;
  red.run_until([&] {
    to_blue.play(ts::TestStream().frames(2));
    return local_now() > end;
  });
  EXPECT_EQ(red.status().bytes, 0);
  TestOutputs to_red({calling("10.0.1.1")});
  EXPECT_TRUE(flows(to_red, red));
}

TEST_P(EachTransport, FindsAnInterfaceThatIsMadeAgain) {
  TestInput input(listening("", "interface=red&open=1"));
  TestOutputs output({calling("10.0.1.1", "interface=red")});
  ASSERT_TRUE(flows(output, input));
  ASSERT_TRUE(TestNetwork::run("ip link del red && " + cable("red", 1)));
  // What was on its way.
  const LocalTime end = local_now() + 500ms;
  input.run_until([&] { return local_now() > end; });
  EXPECT_TRUE(flows(output, input));
}

TEST_P(EachTransport, UsesTheFamilyThatHasARoute) {
  name_decoder({"192.0.2.77", "fd01::1"});
  TestInput input(listening("decoder.test"));
  TestOutputs output({calling("decoder.test")});
  EXPECT_TRUE(flows(output, input));
}

TEST_P(EachTransport, FollowsANameThatMoves) {
  name_decoder({"127.0.0.2"});
  std::optional<TestInput> old(listening("127.0.0.2"));
  TestInput fresh(listening("127.0.0.3"));
  TestOutputs output({calling("decoder.test")});
  ASSERT_TRUE(flows(output, *old));
  old.reset();
  name_decoder({"127.0.0.3"});
  EXPECT_TRUE(flows(output, fresh));
}

TEST_P(EachTransport, KeepsItsLastAddressAndStopsWhileNameServersAreSilent) {
  name_decoder({"127.0.0.2"});
  std::optional<TestOutputs> output(std::in_place, std::vector{calling("decoder.test")});
  std::optional<TestInput> input(listening("127.0.0.2"));
  ASSERT_TRUE(flows(*output, *input));
  const auto name_server = silence_name_servers();
  name_decoder({});
  std::optional<TestOutputs> waiting(std::in_place, std::vector{calling("other.test")});
  input.reset();
  if (has_connection()) {
    ASSERT_TRUE(output->logs("output_failed"));
  }
  input.emplace(listening("127.0.0.2"));
  EXPECT_TRUE(flows(*output, *input));
  const LocalTime began = local_now();
  output.reset();
  waiting.reset();
  EXPECT_LT(local_now() - began, 30s);
}

TEST_P(EachTransport, KeepsItsLastAddressThroughAReloadWhileNameServersAreSilent) {
  name_decoder({"127.0.0.2"});
  TestInput input(listening("127.0.0.2"));
  TestOutputs output({calling("decoder.test")});
  ASSERT_TRUE(flows(output, input));
  const auto name_server = silence_name_servers();
  name_decoder({});
  output.set({calling("decoder.test", "ttl=9")});
  EXPECT_TRUE(eventually([&] { return output.outputs.status()[0].working; }));
}

TEST_P(EachTransport, ListensWhereItsNameMovesTo) {
  name_decoder({"127.0.0.2"});
  TestInput input(listening("decoder.test"));
  ASSERT_TRUE(input.logs("listening on 127.0.0.2"));
  name_decoder({"127.0.0.3"});
  TestOutputs output({calling("127.0.0.3")});
  EXPECT_TRUE(flows(output, input));
}

TEST_P(EachTransport, ACallerTriesEachAddressOfAName) {
  if (!has_connection()) GTEST_SKIP() << "only a call is answered";
  name_decoder({"127.0.0.2", "::1"});
  TestInput input(listening("[::1]"));
  TestOutputs output({calling("decoder.test")});
  EXPECT_TRUE(flows(output, input));
}

TEST_P(EachTransport, ACallerGoesBackFirstToTheAddressThatAnswered) {
  if (!has_connection()) GTEST_SKIP() << "only a call is answered";
  name_decoder({"127.0.0.2", "::1"});
  const StreamUrl url = parse_output_url(calling("decoder.test")).value();
  Lookout lookout([] {});
  const Address first = lookout.locate(url).address;
  lookout.note_answer();
  EXPECT_EQ(lookout.locate(url).address, first);
  EXPECT_NE(lookout.locate(url).address, first);
  EXPECT_TRUE(lookout.is_trying_another());
  EXPECT_EQ(lookout.locate(url).address, first);
}

TEST_P(EachTransport, AListenerAnswersFromTheAddressThatWasCalled) {
  TestInput input(listening("", "open=1"));
  TestOutputs output({calling("127.0.0.9", "localaddr=127.0.0.5")});
  EXPECT_TRUE(flows(output, input));
}

TEST_P(EachTransport, AListeningOutputSendsFromTheAddressThatWasCalled) {
  if (!has_connection()) GTEST_SKIP() << "only an output with connections can listen";
  TestOutputs output({listening("", "open=1")});
  TestInput input(calling("127.0.0.9", "localaddr=127.0.0.5"));
  EXPECT_TRUE(flows(output, input));
}

TEST_P(EachTransport, EachLegAndOutputHasANameOfItsOwn) {
  TestInput input(calling("127.0.0.1", "localaddr=127.0.0.5"),
                  calling("127.0.0.1", "localaddr=127.0.0.6"));
  EXPECT_TRUE(input.logs(":5000 #2: "));
  const std::string second = calling("127.0.0.1", "ttl=2");
  TestOutputs output({calling("127.0.0.1", "ttl=1"), second});
  output.set({calling("127.0.0.1", "ttl=3"), second});
  const std::string name = GetParam() + "://127.0.0.1:5000";
  EXPECT_EQ(output.outputs.status()[0].name, name);
  EXPECT_EQ(output.outputs.status()[1].name, name + " #2");
}

using EachWithGroups = EachTransport;
INSTANTIATE_TEST_SUITE_P(Addresses, EachWithGroups, testing::Values("udp", "rtp", "rist"),
                         [](const auto& scheme) { return scheme.param; });

TEST_P(EachWithGroups, OneGroupOnTwoNetworksIsTwoFeeds) {
  for (const std::string group : {"239.1.1.1", "[ff15::1]", "[ff12::1]"}) {
    TestInput red(listening(group, "interface=red"));
    TestInput blue(listening(group, "interface=10.0.2.1"));
    TestOutputs output({calling(group, "interface=blue")});
    EXPECT_TRUE(flows(output, blue)) << group;
    red.run_until([] { return true; });
    EXPECT_EQ(red.status().bytes, 0) << group;
  }
}

TEST_P(EachWithGroups, AQuietInputStaysInItsGroupAndFollowsTheRoute) {
  ASSERT_TRUE(TestNetwork::run("ip route add 239.0.0.0/8 dev red"));
  TestInput input(listening("239.1.1.1"));
  ASSERT_TRUE(input.logs("listening on"));
  const std::string sockets = text_in("/proc/thread-self/net/udp");
  sleep_until(local_now() + 2500ms);
  EXPECT_EQ(text_in("/proc/thread-self/net/udp"), sockets);
  ASSERT_TRUE(TestNetwork::run("ip route replace 239.0.0.0/8 dev blue"));
  TestOutputs output({calling("239.1.1.1")});
  EXPECT_TRUE(flows(output, input));
}

}  // namespace
}  // namespace lockstep::io
