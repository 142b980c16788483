// RIST from librist's own sender, over a path that loses packets both ways.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/input/rtp.h"
#include "os/io/test_lossy_path.h"
#include "os/rist/sent_flow.h"
#include "os/rist/tunnel.h"

namespace lockstep::io {
namespace {

struct Pairing {
  std::string name;
  bool we_listen = true;
  std::string our_options;
  std::string their_options;
  std::string their_query;

  friend void PrintTo(const Pairing& pairing, std::ostream* out) { *out << pairing.name; }
};

class FromRistsender : public testing::TestWithParam<Pairing> {};

INSTANTIATE_TEST_SUITE_P(Peers, FromRistsender,
                         testing::Values(Pairing{"WeListen"}, Pairing{"WeCall", false},
                                         Pairing{"Secret", true, "secret=horse", "-s horse -e 256"},
                                         Pairing{"WeCallWithASecret", false, "secret=horse",
                                                 "-s horse -e 128"},
                                         Pairing{"ChangingKeys", true, "secret=horse",
                                                 "-s horse -e 128", "?key-rotation=50"},
                                         Pairing{"Simple", true, "profile=simple", "-p 0"}),
                         [](const auto& pairing) { return pairing.param.name; });

TEST_P(FromRistsender, EveryBytePassesUnderLoss) {
  const Pairing& pairing = GetParam();
  const std::uint16_t far = free_pair();
  const std::uint16_t near = free_pair();
  LossyPath path(near, far);
  const LossyPath reports(near + 1, far + 1);
  const auto url = [&](bool listens) {
    return listens ? fmt::format("rist://@127.0.0.1:{}", far)
                   : fmt::format("rist://127.0.0.1:{}", near);
  };
  TestInput input(url(pairing.we_listen) + "?" + pairing.our_options);
  const std::string udp = "127.0.0.1:" + free_port();
  const Command sender(fmt::format("exec ristsender -v -1 -S 0 {} -i udp://{} -o {} 2> /dev/null",
                                   pairing.their_options, udp,
                                   url(!pairing.we_listen) + pairing.their_query));
  TestOutputs encoder({"udp://" + udp});
  ts::TestStream stream({.picture_bytes = 4000, .keyframe_bytes = 8000});
  const auto play_until = [&](const std::function<bool()>& done, std::vector<Bytes>& sent) {
    return input.run_until([&] {
      encoder.play({sent.emplace_back(stream.next_frame())}, 15ms);
      return done();
    });
  };
  std::vector<Bytes> before;
  ASSERT_TRUE(play_until([&] { return input.cuts.size() > 1; }, before));
  path.start_losing();
  std::vector<Bytes> sent;
  ASSERT_TRUE(play_until([&] { return path.lost() >= 20; }, sent));
  // A loss shows only when something follows it.
  ASSERT_TRUE(
      play_until([&] { return std::ranges::count(input.bytes(), sent.back()) > 0; }, before));
  const std::vector<Bytes> got = input.bytes();
  EXPECT_FALSE(std::ranges::search(got, sent).empty());
  EXPECT_THAT(input.having(&FrameTraits::damaged), testing::Each(0));
}

TEST(RistInput, NamesASenderWithAnotherSecretOrNoneAndTakesNothingFromIt) {
  for (const std::string options : {"-s wrong -e 128", ""}) {
    const std::string place = "127.0.0.1:" + free_port();
    TestInput input("rist://@" + place + "?secret=horse&buffer=50");
    const std::string udp = "udp://127.0.0.1:" + free_port();
    const Command sender(fmt::format(
        "exec ristsender -v -1 -f 1 {} -i {} -o rist://{} 2> /dev/null", options, udp, place));
    TestOutputs encoder({udp});
    ts::TestStream stream;
    EXPECT_TRUE(input.run_until([&] {
      encoder.play({stream.next_frame()}, 15ms);
      return input.events.count("secret") > 0 && stream.time() > 500ms;
    })) << options;
    EXPECT_THAT(input.cuts, testing::IsEmpty());
    EXPECT_EQ(input.events.count("horse"), 0);
  }
}

// librist's listener does not answer a caller that it cannot read, so a sender that starts unasked
// is passed off as the one that we call. With no secret on our side that is enough.
TEST(RistInput, ACallerWithASecretTakesNothingThatIsNotEncrypted) {
  for (const std::string secret : {"", "secret=horse"}) {
    const UdpSocket called(Address::v4(INADDR_LOOPBACK, 0));
    TestInput input(fmt::format("rist://{}?buffer=50&{}", called.address().to_string(), secret));
    TestSocket middle;
    const std::string udp = "udp://127.0.0.1:" + free_port();
    const Command sender(fmt::format("exec ristsender -v -1 -f 1 -i {} -o rist://{} 2> /dev/null",
                                     udp, middle.address()));
    TestOutputs encoder({udp});
    SocketAddress caller;
    socklen_t size = sizeof(sockaddr_in6);
    ASSERT_TRUE(input.run_until(
        [&] { return recvfrom(called.descriptor(), nullptr, 0, 0, caller.get(), &size) == 0; }));
    ts::TestStream stream;
    size_t passed = 0;
    EXPECT_TRUE(input.run_until([&] {
      encoder.play({stream.next_frame()}, 15ms);
      for (const std::vector<Bytes>& all = middle.received(); passed < all.size(); ++passed) {
        sendto(called.descriptor(), all[passed].data(), all[passed].size(), 0, caller.get(), size);
      }
      return !input.cuts.empty() || (input.events.count("no secret") > 0 && passed > 200);
    }));
    EXPECT_EQ(input.cuts.empty(), !secret.empty());
  }
}

TEST(RistInput, WithASecretTakesNothingWhateverTheHeaderSaysAndAnswersNobody) {
  const std::string place = "127.0.0.1:" + free_port();
  TestInput input("rist://@" + place + "?secret=horse&buffer=1");
  ASSERT_TRUE(input.logs("listening on"));
  TestSocket sender;
  const Bytes frame = ts::TestStream().next_frame();
  const RtpHeader rtp = rtp_header(1, 0, 6);
  const Bytes data = ts::joined({{rtp.begin(), rtp.end()}, {frame.begin(), frame.begin() + 1316}});
  for (std::uint32_t flags = 0; flags < 256; flags += 16) {
    for (const size_t words : {1, 2, 3, 4}) {
      Bytes header;
      rist::append<std::uint32_t>(header, (flags << 24U) | 0x88b6U);
      for (size_t word = 0; word < words; ++word) rist::append<std::uint32_t>(header, 0);
      for (const Bytes& packet : {rist::write_report({.source = 6}), data, data}) {
        sender.send(place, ts::joined({header, packet}), 2000);
      }
    }
  }
  ASSERT_TRUE(input.logs("refused " + sender.address()));
  const LocalTime end = local_now() + 300ms;
  input.run_until([&] { return local_now() > end; });
  EXPECT_EQ(input.status().bytes, 0);
  EXPECT_THAT(sender.received(), testing::IsEmpty());
}

TEST(RistInput, TheSimpleProfileTakesPacketsThatComeBeforeAnyReport) {
  const std::string place = "127.0.0.1:" + free_port();
  TestInput input("rist://@" + place + "?profile=simple&buffer=50");
  ASSERT_TRUE(input.logs("listening on"));
  const std::vector<Bytes> frames = ts::TestStream().frames(10);
  const Bytes stream = ts::joined(frames);
  rist::SentFlow flow(6, 1s);
  const TestSocket sender;
  for (size_t at = 0; at < stream.size(); at += ts::kPacketBytes) {
    flow.add({}, {}, ByteView(stream).subspan(at, ts::kPacketBytes), [&](ByteView packet) {
      sender.send(place, packet);
      return true;
    });
  }
  EXPECT_TRUE(input.receives(stream));
}

TEST(RistOutput, FeedsACallerThatSendsOnlyKeepAlivesByTheTunnelsPortsThatTheUrlNames) {
  const std::string place = "127.0.0.1:" + free_port();
  TestOutputs output({"rist://@" + place + "?secret=horse&virt-dst-port=2000"});
  TestSocket caller;
  rist::TunnelEntry entry("horse", 16, 1000);
  rist::TunnelExit exit("horse");
  ts::TestStream stream;
  bool is_kept_alive = false;
  std::uint16_t feed_port = 0;
  size_t seen = 0;
  EXPECT_TRUE(eventually([&] {
    caller.send(place, entry.keep_alive(6));
    output.play({stream.next_frame()});
    for (const std::vector<Bytes>& all = caller.received(); seen < all.size(); ++seen) {
      Bytes datagram = all[seen];
      const rist::TunnelExit::Contents contents = exit.unwrap({}, datagram).value();
      is_kept_alive |= contents.is_keep_alive;
      if (parse_rtp(contents.packet)) feed_port = contents.ports.to;
    }
    return is_kept_alive && feed_port != 0;
  }));
  EXPECT_EQ(feed_port, 2000);
}

TEST(RistOutput, WithoutAnAnswerGoesOnFromItsPortAndMovesOnlyToOneThatIsAnswered) {
  const UdpSocket called(Address::v4(INADDR_LOOPBACK, 0));
  UdpReceiver receiver(called);
  TestOutputs output(
      {fmt::format("rist://{}?buffer=50&session-timeout=250", called.address().to_string())});
  ts::TestStream stream({.picture_bytes = 20'000});
  std::vector<Address> callers;
  std::map<Address, size_t> datagrams;
  const auto play_until = [&](const std::function<bool()>& done) {
    return eventually([&] {
      output.play({stream.next_frame()});
      while (const ReceivedDatagram* datagram = receiver.next()) {
        if (datagrams[datagram->from]++ == 0) callers.push_back(datagram->from);
      }
      return done();
    });
  };
  ASSERT_TRUE(play_until([&] { return callers.size() == 2; }));
  const size_t before = datagrams[callers[0]];
  ASSERT_TRUE(play_until([&] { return datagrams[callers[0]] > before + 200; }));

  rist::TunnelEntry entry("", 16, 1);
  EXPECT_TRUE(play_until([&] {
    const SocketAddress to(callers.back());
    const ByteView answer = entry.wrap({}, rist::write_report({}));
    sendto(called.descriptor(), answer.data(), answer.size(), 0, to.get(), to.size());
    return datagrams[callers.back()] > 1000;
  }));
}

TEST(RistInput, NamesASenderThatAsksForAUserName) {
  const std::string place = "127.0.0.1:" + free_port();
  TestInput input("rist://@" + place);
  // The sender tries to log in only as it starts.
  ASSERT_TRUE(input.logs("listening on"));
  const Command sender(
      fmt::format("exec ristsender -v -1 -i udp://127.0.0.1:{} -o "
                  "'rist://{}?username=a&password=b' 2> /dev/null",
                  free_port(), place));
  EXPECT_TRUE(input.logs("logs in with a user name"));
}

TEST(RistInput, NamesASenderThatKeepsSendingWhatIsOfNoUse) {
  const Bytes frame = ts::TestStream().next_frame();
  const RtpHeader rtp = rtp_header(1, 0, 6);
  const Bytes data = ts::joined({{rtp.begin(), rtp.end()}, {frame.begin(), frame.begin() + 1316}});
  rist::TunnelEntry clear("", 16, 1);
  rist::TunnelEntry keyed("horse", 16, 1000);
  const auto copy = [](ByteView bytes) { return Bytes(bytes.begin(), bytes.end()); };
  struct Case {
    std::string options;
    Bytes datagram;
    std::string reason;
    std::string place = "127.0.0.1:" + free_port();
    std::unique_ptr<TestInput> input = std::make_unique<TestInput>("rist://@" + place + options);
  };
  const std::array cases{
      Case{"", {0, 8, 0xcc, 0xe0, 0, 1, 0, 0, 9, 9, 9, 9}, "neither RTP nor RTCP"},
      Case{"", copy(clear.wrap({}, Bytes{0x80, 201, 0, 1, 0, 0, 0, 6})),
           "without the report and name"},
      Case{"?secret=horse", copy(keyed.wrap({}, data)), "no report that shows the same secret"}};
  const TestSocket sender;
  EXPECT_TRUE(eventually([&] {
    for (const Case& one : cases) sender.send(one.place, one.datagram, 2000);
    return std::ranges::all_of(
        cases, [](const Case& one) { return one.input->events.count(one.reason) > 0; });
  }));
}

TEST(RistInput, WaitsForItsPort) {
  auto squatter = squat();
  TestInput input("rist://@" + squatter->address());
  ASSERT_TRUE(input.logs("cannot listen on"));
  squatter.reset();
  EXPECT_TRUE(input.logs("listening on"));
}

TEST(RistInput, TheSimpleProfileWaitsForItsSecondPortToo) {
  const std::uint16_t port = free_pair();
  std::optional<TestSocket> squatter(Address::v4(INADDR_LOOPBACK, port + 1));
  TestInput input(fmt::format("rist://@127.0.0.1:{}?profile=simple", port));
  ASSERT_TRUE(input.logs("cannot listen on"));
  squatter.reset();
  EXPECT_TRUE(input.logs("listening on"));
}

TEST(RistInput, TheSimpleProfileTellsSendersApartAndLosesNothingOfOneThatFollows) {
  const std::string place = "127.0.0.1:" + free_port();
  TestInput input("rist://@" + place + "?profile=simple&buffer=50");
  ASSERT_TRUE(input.logs("listening on"));
  const TestSocket sender;
  Bytes sent;
  // Both count from the same number, and send from one port.
  for (const std::uint32_t life : {2, 4}) {
    const Bytes stream = ts::joined(ts::TestStream({.seed = life}).frames(10));
    rist::SentFlow flow(life, 1s);
    for (size_t at = 0; at < stream.size(); at += ts::kPacketBytes) {
      flow.add({}, {}, ByteView(stream).subspan(at, ts::kPacketBytes), [&](ByteView packet) {
        sender.send(place, packet);
        return true;
      });
    }
    sent = ts::joined({sent, stream});
    ASSERT_TRUE(input.receives(sent)) << life;
  }
}

}  // namespace
}  // namespace lockstep::io
