#include <gmock/gmock.h>

#include <map>

#include "core/base/random.h"
#include "os/rist/received_flow.h"
#include "os/rist/sent_flow.h"
#include "os/rist/tunnel.h"

namespace lockstep::rist {
namespace {

using testing::ElementsAre;

Bytes payload_numbered(std::uint32_t number) {
  Bytes payload;
  append<std::uint32_t>(payload, number);
  return payload;
}

/// Both ends of a flow, and the path between them, in virtual time.
struct Path {
  static constexpr Duration kBuffer = 1s;

  /// Sends a packet each millisecond.
  void play(Duration span) {
    for (const LocalTime end = now + span; now < end; step()) {
      const LocalTime due = now + stamp_shift + ((now - kStart) * drift_ppm / 1'000'000);
      sent_at.push_back(now);
      sender.add(now, due, payload_numbered(sent_at.size() - 1), carry);
    }
  }
  /// A loss shows only when something follows it.
  void finish() {
    loss = 0;
    play(1ms);
    for (const LocalTime end = now + (2 * kBuffer); now < end;) step();
  }

  void step() {
    now += 1ms;
    while (!on_the_way.empty() && on_the_way.begin()->first <= now) {
      const Bytes packet = std::move(on_the_way.extract(on_the_way.begin()).mapped());
      if (const auto report = parse_report(packet)) {
        sender.repair(now, report->lacking, carry);
      } else {
        receiver.add(now, 0s, io::parse_rtp(packet).value());
      }
    }
    receiver.advance(now);
    const std::vector<Report::Run> lacking = receiver.take_requests(now, (2 * delay) + jitter);
    if (!lacking.empty()) carry(write_report({.lacking = lacking}));
  }

  [[nodiscard]] bool got_all_in_order() const {
    return got.size() == sent_at.size() &&
           std::ranges::all_of(got, [number = 0U](const io::Chunk& chunk) mutable {
             return chunk.bytes == payload_numbered(number++) && chunk.lost == 0;
           });
  }

  /// The stamps wrap 3 s in.
  static constexpr LocalTime kStart{47'719s};
  LocalTime now = kStart;
  Duration delay = 20ms;
  Duration jitter = 0ms;
  Duration stamp_shift = 0ms;
  std::optional<Duration> second_path;
  int drift_ppm = 0;
  double loss = 0;
  Random random{1};
  size_t carried = 0;
  std::multimap<LocalTime, Bytes> on_the_way;
  SentFlow::Send carry = [this](ByteView packet) {
    ++carried;
    const Bytes copy(packet.begin(), packet.end());
    const LocalTime arrives = now + delay + from_ms(random.between(0, to_ms(jitter)));
    if (!random.chance(loss)) on_the_way.emplace(arrives, copy);
    if (second_path) on_the_way.emplace(arrives + *second_path, copy);
    return true;
  };
  std::vector<LocalTime> sent_at;
  std::vector<io::Chunk> got;
  SentFlow sender{6, kBuffer, std::nullopt};
  ReceivedFlow receiver{kBuffer, [this](io::Chunk chunk) { got.push_back(std::move(chunk)); }};
};

TEST(Flow, RepairsHeavyLossAndReleasesByTheStampsThroughJitterDriftAndWrapping) {
  Path path{.drift_ppm = -100};
  path.play(1s);
  path.loss = 0.2;
  path.jitter = 15ms;
  path.play(100s);
  path.finish();
  ASSERT_TRUE(path.got_all_in_order());
  for (size_t i = 0; i < path.got.size(); ++i) {
    ASSERT_NEAR(to_ms(path.got[i].arrived - path.sent_at[i]), 1020, 2) << i;
  }
}

TEST(Flow, CountsWhatAnOutageLongerThanTheBufferCosts) {
  Path path;
  path.play(1s);
  path.loss = 1;
  path.play(5s);
  path.finish();
  size_t place = 0;
  for (const io::Chunk& chunk : path.got) {
    place += chunk.lost;
    ASSERT_EQ(chunk.bytes, payload_numbered(place++));
  }
  EXPECT_EQ(place, path.sent_at.size());
  EXPECT_LT(path.got.size(), 3100);
}

TEST(Flow, ReleasesNothingLateThatASenderWithALongerBufferRepairsAfterACut) {
  Path path;
  path.sender = SentFlow(6, 5s, std::nullopt);
  path.play(1s);
  path.loss = 1;
  path.play(3s);
  path.finish();
  size_t place = 0;
  for (const io::Chunk& chunk : path.got) {
    place += chunk.lost;
    ASSERT_EQ(chunk.bytes, payload_numbered(place));
    ASSERT_LT(chunk.arrived - path.sent_at[place++], Path::kBuffer + 80ms);
  }
  EXPECT_GT(path.got.size(), 1500) << "what could be repaired in time was";
}

TEST(Flow, ACopyByASecondPathIsNoRestart) {
  // At 40 s a copy's number looks like one that is still to come.
  for (const Duration lag : {700ms, 4000ms, 40'000ms}) {
    Path path{.second_path = lag, .loss = 0};
    path.play(lag + 3s);
    path.second_path.reset();
    path.play(lag);
    path.finish();
    EXPECT_TRUE(path.got_all_in_order()) << to_ms(lag);
  }
}

TEST(Flow, ReleasesNothingLateOfAStalledLinksBacklogAndAllThatIsStillInTime) {
  for (const auto& [stall, each] :
       {std::pair{1500ms, 10us}, {3000ms, 10us}, {3000ms, 500us}, {7000ms, 100us}}) {
    Path path;
    path.play(1s);
    // The link stands still, and then takes `each` for a packet.
    path.carry = [&path, each = each, free_at = path.now + stall](ByteView packet) mutable {
      free_at = std::max(free_at + each, path.now + path.delay);
      path.on_the_way.emplace(free_at, Bytes(packet.begin(), packet.end()));
      return true;
    };
    path.play(10s);
    path.finish();
    size_t place = 0;
    for (const io::Chunk& chunk : path.got) {
      place += chunk.lost;
      ASSERT_EQ(chunk.bytes, payload_numbered(place));
      ASSERT_LT(chunk.arrived - path.sent_at[place++], Path::kBuffer + 80ms);
    }
    EXPECT_LE(place - path.got.size(), (stall - Path::kBuffer) / (1ms - each));
  }
}

TEST(Flow, APathThatGrowsByMoreThanTheBufferLosesNothing) {
  Path path;
  path.play(1s);
  path.delay = 1500ms;
  path.play(3s);
  path.finish();
  for (int more = 0; more < 1000; ++more) path.step();
  EXPECT_TRUE(path.got_all_in_order());
}

TEST(Flow, StampsThatJumpEitherWayLoseNothingAndRepairGoesOn) {
  for (const Duration jump : {-1h, 1h}) {
    Path path;
    path.play(2s);
    path.stamp_shift = jump;
    path.play(100ms);
    path.loss = 0.1;
    path.play(2s);
    path.finish();
    EXPECT_TRUE(path.got_all_in_order());
  }
}

TEST(Flow, WildStampsAndNumbersLoseNothingAndAreNotAllAskedFor) {
  constexpr std::uint32_t kPackets = 50'000;
  size_t got = 0;
  size_t asked_for = 0;
  ReceivedFlow flow(1s, [&](const io::Chunk& /*chunk*/) { ++got; });
  const Bytes payload = payload_numbered(0);
  LocalTime now = Path::kStart;
  for (std::uint32_t i = 0; i < kPackets; ++i, now += 100us) {
    flow.add(now, 0s,
             {.sequence = static_cast<std::uint16_t>(i * 1000),
              .stamp = i * 0x7fff'0000U,
              .payload = payload});
    for (const Report::Run& run : flow.take_requests(now, 1h)) asked_for += run.count;
  }
  flow.advance(now + 1s);
  EXPECT_EQ(got, kPackets);
  EXPECT_LT(asked_for, 65'000 + (5 * 40'000));
}

TEST(Flow, FollowsASenderThatStartsAgainUnderItsOldName) {
  Path path;
  path.play(2s);
  path.sender = SentFlow(6, Path::kBuffer, std::nullopt);
  path.play(1s);
  path.finish();
  ASSERT_TRUE(path.got_all_in_order());
  EXPECT_EQ(path.got[2000].join, io::Join::kRenumbered);
}

TEST(Flow, FollowsASenderThatBeginsItsNumbersAndStampsAgain) {
  for (const Duration pause : {0ms, 300ms, 3000ms}) {
    size_t got = 0;
    ReceivedFlow flow(1s, [&](const io::Chunk& /*chunk*/) { ++got; });
    LocalTime now = Path::kStart;
    for (std::uint32_t run = 0; run < 2; ++run, now += pause) {
      for (std::uint16_t i = 0; i < 5000; ++i, now += 1ms) {
        const Bytes payload = payload_numbered((run * 5000) + i);
        flow.add(now, 0s, {.sequence = i, .stamp = i * 90U, .payload = payload});
        flow.advance(now);
      }
    }
    flow.advance(now + 1s);
    EXPECT_EQ(got, pause > 0s ? 10'000 : 9800) << "until the first run is silent, it may be late";
  }
}

TEST(Flow, PutsBackTheNullPacketsThatASenderLeftOut) {
  const Bytes extension{'R', 'I', 0, 1, 0x80, 0b0101'0000, 0, 0};
  const Bytes two_packets(2 * ts::kPacketBytes, ts::kSyncByte);
  Bytes got;
  ReceivedFlow flow(0s, [&got](io::Chunk chunk) { got = std::move(chunk.bytes); });
  flow.add({}, 0s, {.extension = extension, .payload = two_packets});
  flow.advance({});
  std::vector<bool> nulls;
  ts::for_each_packet(got,
                      [&](const ts::Packet& one) { nulls.push_back(one.pid() == ts::kNullPid); });
  EXPECT_THAT(nulls, ElementsAre(true, false, true, false));
}

TEST(Flow, TheSenderKeepsOnlyItsBufferAndNoRequestMultipliesTheFeed) {
  Path path;
  for (int i = 0; i < 10'000; ++i) {
    path.play(1ms);
    path.sender.repair(
        path.now, {{.first = 0, .count = 65'536}, {.first = 40'000, .count = 65'536}}, path.carry);
  }
  EXPECT_LE(path.sender.kept_bytes(), 2001 * (sizeof(io::RtpHeader) + 4));
  EXPECT_THAT(path.carried, testing::AllOf(testing::Gt(29'000), testing::Le(30'000)));
}

TEST(Flow, BandwidthLimitsTheFeedAndItsRepairTogether) {
  // The feed is 128 kbps.
  Path path{.sender{6, Path::kBuffer, 160}};
  path.loss = 0.5;
  path.carry = [&path, carry = path.carry, bytes = size_t{0}](ByteView packet) mutable {
    if (!io::is_rtcp(packet)) bytes += packet.size();
    EXPECT_LE(8.0 * bytes, (160 * to_ms(path.now - Path::kStart)) + 256);
    return carry(packet);
  };
  path.play(5s);
}

TEST(Report, ReadsBothKindsOfRequestAndNothingThatIsCutShort) {
  Bytes packet = write_report({.source = 8, .name = "horse", .lacking{{65'535, 3}}});
  for (const std::uint32_t word : {0x81cd'0003U, 0U, 0U, 0x0064'8001U}) {
    append<std::uint32_t>(packet, word);
  }
  using Run = Report::Run;
  EXPECT_THAT(parse_report(packet).value().lacking,
              ElementsAre(Run{65'535, 3}, Run{100}, Run{101}, Run{116}));
  packet.pop_back();
  EXPECT_FALSE(parse_report(packet));
}

TEST(Tunnel, TrustsNoKeyByItselfAndFollowsAChangeOfKey) {
  TunnelEntry entry("horse", 32, 3);
  TunnelExit exit("horse");
  std::vector<bool> trusted;
  for (std::uint32_t i = 0; i < 6; ++i) {
    const ByteView wrapped = entry.wrap({1, 2}, payload_numbered(i));
    Bytes datagram(wrapped.begin(), wrapped.end());
    EXPECT_TRUE(entry.is_reflection(datagram));
    const TunnelExit::Contents contents = exit.unwrap({}, datagram).value();
    EXPECT_EQ(read<std::uint32_t>(contents.packet, 0), i);
    trusted.push_back(contents.trusted);
    if (i % 3 == 1) exit.trust();
  }
  EXPECT_THAT(trusted, ElementsAre(false, false, true, false, false, true));
}

TEST(Tunnel, NoHeaderGetsAClearReportPastASecret) {
  const Bytes report = write_report({.name = "horse"});
  TunnelExit exit("horse");
  LocalTime now{};
  for (std::uint32_t flags = 0; flags <= 0xffff; flags += 8) {
    for (int words = 0; words <= 5; ++words) {
      for (const std::uint16_t kind : {0x88b6, 0xcce0}) {
        Bytes datagram;
        append<std::uint32_t>(datagram, (flags << 16U) | kind);
        for (int word = 0; word < words; ++word) append<std::uint32_t>(datagram, 0);
        datagram.insert(datagram.end(), report.begin(), report.end());
        const auto contents = exit.unwrap(now += 100us, datagram);
        ASSERT_FALSE(contents && !contents->packet.empty() && contents->trusted);
        ASSERT_FALSE(contents && parse_report(contents->packet));
      }
    }
  }
}

TEST(Tunnel, AFloodOfNoncesMakesFewKeysAndKeepsTheTrustedOne) {
  TunnelEntry entry("horse", 16, 1000);
  TunnelExit exit("horse");
  const auto unwrap = [&](std::uint32_t change) {
    const ByteView wrapped = entry.wrap({}, payload_numbered(1));
    Bytes datagram(wrapped.begin(), wrapped.end());
    datagram[4] ^= change;
    return exit.unwrap({}, datagram).map([](const auto& contents) { return contents.trusted; });
  };
  ASSERT_TRUE(unwrap(0));
  exit.trust();
  int keys = 0;
  for (std::uint32_t change = 1; change < 256; ++change) keys += unwrap(change) ? 1 : 0;
  EXPECT_LE(keys, 16);
  EXPECT_EQ(unwrap(0), true);
}

}  // namespace
}  // namespace lockstep::rist
