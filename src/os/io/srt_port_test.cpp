// Several streams on one SRT port.

#include <gmock/gmock.h>

#include <list>
#include <random>

#include "os/io/srt_call_ports.h"
#include "os/io/test_tools.h"

namespace lockstep::io {
namespace {

std::string stream(const std::string& port, const std::string& id) {
  return fmt::format("srt://127.0.0.1:{0}?latency=500&streamid={1}&passphrase=secret-of-{1}", port,
                     id);
}

std::string listener(const std::string& port, const std::string& id) {
  return stream(port, id) + "&mode=listener";
}

std::vector<Bytes> frames_of(size_t feed) {
  return ts::TestStream({.picture_bytes = 1000 + (500 * feed)}).frames(10);
}

size_t threads_named(const std::string& name) {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/task"),
                               [&](const std::filesystem::path& task) {
                                 std::string own;
                                 std::ifstream(task / "comm") >> own;
                                 return own == name;
                               });
}

TEST(Subnet, HasTheAddressesThatBeginWithItsBits) {
  const auto has = [](std::string_view subnet, std::string_view address) {
    return Subnet::parse(subnet).value().contains(Address::parse(address).value());
  };
  EXPECT_TRUE(has("192.0.2.7", "192.0.2.7:9"));
  EXPECT_FALSE(has("192.0.2.7", "192.0.2.6:9"));
  EXPECT_TRUE(has("192.0.2.96/27", "192.0.2.127:9"));
  EXPECT_FALSE(has("192.0.2.96/27", "192.0.2.128:9"));
  EXPECT_TRUE(has("0.0.0.0/0", "203.0.113.1:9"));
  EXPECT_FALSE(has("0.0.0.0/0", "[2001:db8::1]:9"));
  EXPECT_TRUE(has("2001:db8::/32", "[2001:db8:1::1]:9"));
  EXPECT_FALSE(has("::/0", "192.0.2.7:9"));
  for (const char* wrong : {"", "/8", "192.0.2.7/24", "192.0.2.0/", "192.0.2.0/33", "10.0.0.0/-1",
                            "10.0.0.0/8x", "tv2.example", "192.0.2", "::/129", "192.0.2.7:9"}) {
    EXPECT_FALSE(Subnet::parse(wrong)) << wrong;
  }
}

TEST(SrtPort, IsSharedOnlyByStreamsThatAgreeOnIt) {
  const auto contest = [](const std::string& one, const std::string& other) {
    return parse_output_url("srt://:9000?open=1&" + one)
        ->port_contested_with(parse_output_url("srt://:9000?open=1&" + other).value())
        .has_value();
  };
  EXPECT_FALSE(contest("streamid=a", "streamid=b&passphrase=0123456789&latency=900&mss=1300"));
  EXPECT_TRUE(contest("streamid=a", "streamid=a&passphrase=0123456789"));
  EXPECT_TRUE(contest("streamid=a", ""));
  for (const std::string own : {"ttl=9", "dscp=46", "pbkeylen=32", "ipv6only=1", "interface=lo"})
    EXPECT_TRUE(contest("streamid=a", "streamid=b&" + own)) << own;
  for (const char* wrong : {"srt://a:1?allow=192.0.2.7", "srt://a:1?receivers=2", "srt://:1?allow=",
                            "srt://:1?allow=192.0.2.7,tv2", "srt://:1?receivers=0"}) {
    EXPECT_FALSE(parse_output_url(wrong)) << wrong;
  }
}

TEST(SrtPort, EachInputGetsItsOwnEncoderThroughAnothersReload) {
  const std::string port = free_port();
  TestInput first(listener(port, "a"));
  TestInput second(listener(port, "b"));
  TestOutputs one({stream(port, "a")});
  TestOutputs other({stream(port, "b")});
  ASSERT_TRUE(one.logs("sending to") && other.logs("sending to"));
  second.set(listener(port, "b") + "&lossmaxttl=1");
  ASSERT_TRUE(other.logs("sending to", 2));
  one.play(frames_of(0));
  other.play(frames_of(1));
  EXPECT_TRUE(first.receives(ts::joined(frames_of(0))));
  EXPECT_TRUE(second.receives(ts::joined(frames_of(1))));
  EXPECT_EQ(first.events.count("connected to"), 1);
}

TEST(SrtPort, RefusesAndLogsWhoeverMayNotHaveTheStream) {
  const std::string port = free_port();
  const TestOutputs hub({listener(port, "a") + "&receivers=1",
                         listener(port, "b") + "&allow=127.0.0.2,192.0.2.0/24"});
  std::optional<TestInput> seated(stream(port, "a"));
  ASSERT_TRUE(hub.logs("sending to"));
  const std::map<std::string, std::string> calls{
      {stream(port, "c"), "its stream id does not match"},
      {stream(port, "b"), "its address is not allowed"},
      {stream(port, "a") + "&streamid=b&interface=127.0.0.2", "its passphrase does not match"},
      {stream(port, "a"), "the limit is 1 receiver"}};
  for (const auto& [url, reason] : calls) {
    TestInput caller(url);
    EXPECT_TRUE(hub.logs(reason)) << url;
    EXPECT_EQ(caller.events.count("connected to"), 0);
  }
  seated.reset();
  EXPECT_TRUE(TestInput(stream(port, "a")).logs("connected to"));
  EXPECT_TRUE(TestInput(stream(port, "b") + "&interface=127.0.0.2").logs("connected to"));
  EXPECT_EQ(hub.events.count("secret-of"), 0);
}

TEST(SrtPort, AnOutputHasAThreadOnlyWhileItHasAReceiver) {
  const std::string port = free_port();
  std::vector<std::string> urls(50);
  for (size_t id = 0; id < urls.size(); ++id) urls[id] = listener(port, std::to_string(id));
  TestOutputs hub(urls);
  ASSERT_TRUE(hub.logs("listening on", urls.size()));
  EXPECT_EQ(threads_named("output"), 1) << "the port's";
  for (size_t call = 1; call <= 2; ++call) {
    hub.play(frames_of(0));
    {
      TestInput receiver(stream(port, "7"));
      ASSERT_TRUE(hub.logs("sending to", call));
      hub.play(frames_of(1));
      EXPECT_TRUE(receiver.receives(ts::joined(frames_of(1))));
    }
    EXPECT_TRUE(eventually([] { return threads_named("output") == 1; }));
  }
}

// Each round moves the streams among the feeds, in any order, while their receivers keep calling.
TEST(SrtPort, AReceiverGetsOnlyTheFeedThatHasItsStreamNow) {
  const std::string port = free_port();
  std::array feeds{TestOutputs({}), TestOutputs({}), TestOutputs({})};
  std::array<std::string, 3> ids{"a", "b", "c"};
  std::array<size_t, 3> order{0, 1, 2};
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): a failure must replay.
  for (int round = 0; round < 3; ++round) {
    std::ranges::shuffle(ids, random);
    std::ranges::shuffle(order, random);
    std::list<TestInput> receivers;
    for (const size_t feed : order) feeds.at(feed).set({listener(port, ids.at(feed))});
    for (size_t feed = 0; feed < feeds.size(); ++feed) {
      TestOutputs& outputs = feeds.at(feed);
      const size_t before = outputs.events.count("sending to");
      receivers.emplace_back(stream(port, ids.at(feed)));
      ASSERT_TRUE(outputs.logs("sending to", before + 1));
    }
    for (size_t feed = 0; feed < feeds.size(); ++feed) feeds.at(feed).play(frames_of(feed));
    for (size_t feed = 0; TestInput & receiver : receivers)
      EXPECT_TRUE(receiver.receives(ts::joined(frames_of(feed++)))) << round;
    receivers.clear();
    for (const TestOutputs& outputs : feeds) {
      ASSERT_TRUE(eventually([&] { return outputs.outputs.status()[0].has_receiver == false; }));
    }
  }
}

TEST(SrtPort, AHubsSocketsServeEveryCallerAlsoWhenItsPortIsOpenedAnew) {
  const std::string port = free_port();
  TestOutputs hub({});
  size_t calls = 0;
  for (const char* host : {"127.0.0.1", "0.0.0.0"}) {
    StreamUrl url = parse_output_url(listener(port, "a")).value();
    url.host = host;
    url.is_hub_stream = true;
    hub.outputs.set({url});
    std::list<TestInput> receivers;
    while (receivers.size() < 6) {
      receivers.emplace_back(stream(port, "a"));
      ASSERT_TRUE(hub.logs("sending to", ++calls));
    }
    hub.play(frames_of(0));
    for (TestInput& receiver : receivers) EXPECT_TRUE(receiver.receives(ts::joined(frames_of(0))));
    hub.set({});
    ASSERT_TRUE(eventually([&] { return hub.outputs.take_deliveries().empty(); }));
  }
}

TEST(SrtPort, CallsShareOneUnlessTheyHaveOnePeer) {
  const StreamUrl url = parse_output_url("srt://127.0.0.1:9").value();
  const SrtSocket starts_libsrt(url);
  const auto lease = [&](std::uint16_t peer) {
    return lease_srt_call_port(
        url, {.address = Address::v4(INADDR_LOOPBACK, peer), .own = Address::v4(0, 0)}, "failed");
  };
  const Address tried_from = lease(1).own;
  const SrtCallPort first = lease(1);
  EXPECT_EQ(first.own, tried_from);
  EXPECT_EQ(lease(2).own, first.own);
  EXPECT_NE(lease(1).own, first.own);
}

}  // namespace
}  // namespace lockstep::io
