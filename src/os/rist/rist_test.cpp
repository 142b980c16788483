#include <gmock/gmock.h>

#include <cstring>
#include <map>

#include "core/base/random.h"
#include "os/rist/hearing.h"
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
        sender.repair(now, {.round_trip = 2 * delay}, report->lacking, carry);
      } else {
        receiver.add(now, 0s, io::parse_rtp(packet).value());
      }
    }
    receiver.advance(now);
    const std::vector<Report::Run> lacking = receiver.take_requests(now, (2 * delay) + jitter);
    for (const Report::Run& run : lacking) asked_for += run.count;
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
  /// The receiver's.
  Tuning tuning;
  size_t asked_for = 0;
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
  SentFlow sender{6, kBuffer};
  ReceivedFlow receiver{kBuffer, tuning,
                        [this](io::Chunk chunk) { got.push_back(std::move(chunk)); }};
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
  path.sender = SentFlow(6, 5s);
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
  ReceivedFlow flow(1s, {}, [&](const io::Chunk& /*chunk*/) { ++got; });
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
  path.sender = SentFlow(6, Path::kBuffer);
  path.play(1s);
  path.finish();
  ASSERT_TRUE(path.got_all_in_order());
  EXPECT_EQ(path.got[2000].join, io::Join::kRenumbered);
}

TEST(Flow, FollowsASenderThatBeginsItsNumbersAndStampsAgain) {
  for (const Duration pause : {0ms, 300ms, 3000ms}) {
    size_t got = 0;
    ReceivedFlow flow(1s, {}, [&](const io::Chunk& /*chunk*/) { ++got; });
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
  ReceivedFlow flow(0s, {}, [&got](io::Chunk chunk) { got = std::move(chunk.bytes); });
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
    path.sender.repair(path.now, {},
                       {{.first = 0, .count = 65'536}, {.first = 40'000, .count = 65'536}},
                       path.carry);
  }
  EXPECT_LE(path.sender.kept_bytes(), 2001 * (sizeof(io::RtpHeader) + 4));
  EXPECT_THAT(path.carried, testing::AllOf(testing::Gt(29'000), testing::Le(30'000)));
}

TEST(Flow, BandwidthLimitsTheFeedAndItsRepairTogether) {
  // The feed is 128 kbps.
  Path path{.sender{6, Path::kBuffer, {.kbps = 160}}};
  path.loss = 0.5;
  path.carry = [&path, carry = path.carry, bytes = size_t{0}](ByteView packet) mutable {
    if (!io::is_rtcp(packet)) bytes += packet.size();
    EXPECT_LE(8.0 * bytes, (160 * to_ms(path.now - Path::kStart)) + 256);
    return carry(packet);
  };
  path.play(5s);
}

/// From now on, the sender puts some of its packets on a path that is `slower`.
void bond(Path& path, Duration slower) {
  path.carry = [&path, slower](ByteView packet) {
    const bool is_slow = !io::is_rtcp(packet) && path.random.chance(0.5);
    if (io::is_rtcp(packet) || !path.random.chance(path.loss)) {
      path.on_the_way.emplace(path.now + path.delay + (is_slow ? slower : 0s),
                              Bytes(packet.begin(), packet.end()));
    }
    return true;
  };
}

TEST(Flow, WaitsForTheSlowerOfTwoBondedPathsAsItIsToldOrLearns) {
  for (const Duration delay : {1ms, 20ms, 100ms}) {
    for (const Duration slower : {15ms, 60ms, 200ms}) {
      for (const bool is_told : {false, true}) {
        Path path{.delay = delay,
                  .tuning{.reordering = is_told ? std::optional(slower + 5ms) : std::nullopt}};
        path.play(10ms);
        bond(path, slower);
        path.play(1s);
        if (!is_told) path.asked_for = 0;
        path.play(15s);
        EXPECT_EQ(path.asked_for, 0) << to_ms(delay) << " " << to_ms(slower) << " " << is_told;
        path.loss = 0.01;
        path.play(500ms);
        path.finish();
        EXPECT_TRUE(path.got_all_in_order());
      }
    }
  }
}

/// How often one packet, which never arrives, is asked for and sent again.
std::pair<size_t, size_t> retries(const Tuning& receivers, const Tuning& senders) {
  Path path{.tuning = receivers, .sender{6, Path::kBuffer, senders}};
  size_t copies = 0;
  path.carry = [&copies, carry = path.carry](ByteView packet) {
    const std::optional<io::RtpPacket> rtp = io::parse_rtp(packet);
    return rtp && rtp->sequence == 100 ? ++copies > 0 : carry(packet);
  };
  path.play(3s);
  return {path.asked_for, copies - 1};
}

TEST(Flow, RetriesKeepToLibristsOptions) {
  using testing::Pair;
  EXPECT_THAT(retries({}, {}), Pair(17, 17)) << "every 60 ms of a second";
  EXPECT_THAT(retries({.most_retries = 3}, {}), Pair(3, 3));
  EXPECT_THAT(retries({}, {.most_retries = 4}), Pair(17, 4));
  EXPECT_THAT(retries({.least_round_trip = 200ms}, {}), Pair(4, 4));
  EXPECT_THAT(retries({.most_round_trip = 8ms}, {}), Pair(50, 50));
  EXPECT_THAT(retries({}, {.round_trips_between_repairs = 2}), Pair(17, 9));
  EXPECT_THAT(retries({}, {.round_trips_between_repairs = 2, .free_retries = 9}), Pair(17, 13));
}

TEST(Flow, RequestsKeepToTheReturnBandwidth) {
  Path path{.loss = 0.1, .tuning{.return_kbps = 20}};
  size_t bytes = 0;
  path.carry = [&bytes, carry = path.carry](ByteView packet) {
    if (io::is_rtcp(packet)) bytes += packet.size() + 50;
    return carry(packet);
  };
  path.play(10s);
  EXPECT_THAT(8 * bytes / 10, testing::AllOf(testing::Gt(15'000), testing::Le(20'000)));
}

TEST(Flow, GoesByArrivalIfItIsToldThatTheStampsMeanNothing) {
  for (const std::uint64_t mask : {0U, ~0U}) {
    Path path{.tuning{.goes_by_arrival = true}};
    path.carry = [mask, carry = path.carry](ByteView packet) {
      Bytes changed(packet.begin(), packet.end());
      const auto stamp = static_cast<std::uint32_t>(mix(read<std::uint16_t>(packet, 2)) & mask);
      if (!io::is_rtcp(packet)) std::memcpy(&changed[4], &stamp, sizeof stamp);
      return carry(changed);
    };
    path.play(10ms);
    path.loss = 0.1;
    path.play(10s);
    path.finish();
    ASSERT_TRUE(path.got_all_in_order());
    for (size_t i = 0; i < path.got.size(); ++i) {
      ASSERT_NEAR(to_ms(path.got[i].arrived - path.sent_at[i]), 1020, 10) << i;
    }
  }
}

TEST(Flow, PlaysAndRepairsASenderWhoseOwnSsrcIsOdd) {
  Path path;
  path.carry = [carry = path.carry](ByteView packet) {
    Bytes changed(packet.begin(), packet.end());
    if (!io::is_rtcp(packet)) changed[11] |= kRepairBit;
    return carry(changed);
  };
  path.play(10ms);
  path.loss = 0.1;
  path.play(5s);
  path.finish();
  EXPECT_TRUE(path.got_all_in_order());
}

TEST(Flow, ReportsItsLossesAndItsHighestNumberAsRtcpCountsThem) {
  Path path{.delay = 1ms};
  path.carry = [carry = path.carry](ByteView packet) {
    const std::optional<io::RtpPacket> rtp = io::parse_rtp(packet);
    return (rtp && rtp->source == 6 && rtp->sequence % 4 == 1) || carry(packet);
  };
  path.play(70s);
  const Report::Reception reception = path.receiver.take_reception();
  EXPECT_EQ(std::tuple(reception.fraction_lost, reception.lost, reception.highest_sequence),
            std::tuple(64, 17'500, 69'999));
  EXPECT_EQ(path.receiver.take_reception().fraction_lost, 0);
  const Report::Clock clock = path.sender.clock(path.now, {});
  EXPECT_EQ(std::tuple(clock.packets, clock.payload_bytes), std::tuple(70'000, 280'000));
}

TEST(Hearing, TakesOnlyTheBestProofThatAReceiverIsKnownToGive) {
  LocalTime now{1h};
  const auto proves = [&now](Hearing& hearing, const Report& report) {
    hearing.add(now += 1s, parse_report(write_report(report)).value());
    return hearing.proved_at() == now;
  };
  const auto answer = [&now](bool is_padded) {
    return Report{.echo_answer = Report::Echo{.time = Hearing::echo_time(now, is_padded)}};
  };
  Hearing plain;
  EXPECT_TRUE(proves(plain, {}));
  EXPECT_TRUE(proves(plain, {.reception = Report::Reception{.date_mark = 1}}));
  EXPECT_FALSE(proves(plain, {.reception = Report::Reception{.date_mark = 1}}));
  EXPECT_FALSE(proves(plain, {}));
  EXPECT_TRUE(proves(plain, {.reception = Report::Reception{.date_mark = 2}}));
  EXPECT_FALSE(plain.wants_padded_echo(now + 1s));
  Hearing echoing;
  EXPECT_FALSE(proves(echoing, {.echo_request = Report::Echo{}}));
  EXPECT_FALSE(proves(echoing, answer(false)));
  EXPECT_TRUE(echoing.wants_padded_echo(now));
  EXPECT_TRUE(proves(echoing, answer(true)));
  EXPECT_FALSE(echoing.wants_padded_echo(now));
}

TEST(Report, HasAtMostSixteenRangesInAPartAndKeepsAnEchosPadding) {
  Report report{.flow = 6, .echo_request = Report::Echo{.padding = Bytes(200, 7)}};
  for (std::uint16_t run = 0; run < kMostRunsInReport; ++run) {
    report.lacking.push_back({static_cast<std::uint16_t>(3 * run), 2});
  }
  const Bytes packet = write_report(report);
  for (size_t at = 0, words = 0; at < packet.size(); at += 4 * (1 + words)) {
    words = read<std::uint16_t>(packet, at + 2);
    EXPECT_TRUE(read<std::uint16_t>(packet, at) != 0x80cc || words <= 2 + 16);
  }
  const Report parsed = parse_report(packet).value();
  EXPECT_EQ(std::tuple(parsed.flow, parsed.lacking, parsed.echo_request.value().padding),
            std::tuple(6, report.lacking, Bytes(200, 7)));
}

TEST(Tunnel, CarriesWholeIpDatagramsAndKeepAlivesWithAndWithoutASecret) {
  for (const std::string secret : {"", "horse"}) {
    TunnelEntry entry(secret, 16, 1000);
    TunnelExit exit(secret);
    Bytes datagram;
    const auto pass = [&](ByteView wrapped) {
      datagram.assign(wrapped.begin(), wrapped.end());
      return exit.unwrap({}, datagram).value();
    };
    EXPECT_TRUE(pass(entry.keep_alive(6)).is_keep_alive);
    const Ports ports{1971, 1968, std::pair(0x0a00'0001U, 0x0a00'0002U)};
    const TunnelExit::Contents contents = pass(entry.wrap(ports.reversed(), payload_numbered(9)));
    EXPECT_EQ(read<std::uint32_t>(contents.packet, 0), 9);
    EXPECT_EQ(contents.ports.reversed().addresses, ports.addresses);
    EXPECT_EQ(contents.ports.from, 1968);
    std::uint32_t sum = 0;
    for (size_t at = datagram.size() - 32; at < datagram.size() - 12; at += 2) {
      sum += read<std::uint16_t>(datagram, at);
    }
    EXPECT_EQ(sum % 0xffff, 0) << "the IP header's checksum";
  }
  TunnelEntry stranger("mule", 16, 1000);
  TunnelExit exit("horse");
  for (int i = 0; i < 1000; ++i) {
    const ByteView wrapped = stranger.keep_alive(6);
    Bytes datagram(wrapped.begin(), wrapped.end());
    ASSERT_FALSE(exit.unwrap({}, datagram).value().is_keep_alive);
  }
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
