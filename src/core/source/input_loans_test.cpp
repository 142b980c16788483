// Two sources, each with one lossy leg from the same encoder, joined by a lossy path.

#include "core/source/input_loans.h"

#include <gtest/gtest.h>

#include <set>

#include "core/base/codec.h"
#include "core/base/random.h"
#include "core/link/test_network.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

constexpr Duration kDatagramTime = 2ms;
constexpr size_t kDatagrams = 4000;
/// By then the sources have found each other; and the last datagrams have time to be mended.
constexpr size_t kFirstLossy = 500;
constexpr size_t kEndLossy = kDatagrams - 200;

Bytes encode_stream(const ts::TestStreamShape& shape) {
  ts::TestStream encoder(shape);
  Bytes stream;
  while (stream.size() < kDatagrams * kRtpPayloadBytes) Writer(stream).raw(encoder.next_frame());
  stream.resize(kDatagrams * kRtpPayloadBytes);
  return stream;
}

class SourceHost final : public test::LinkHost, InputSink {
 public:
  SourceHost(test::TestNetwork& test_network, const std::string& name)
      : LinkHost(test_network, name, Role::kSource), starts_at(network.now) {}

  Bytes input = encode_stream({});
  std::function<bool(size_t)> is_lost = [](size_t /*datagram*/) { return false; };
  /// As RTP does.
  bool tells_of_loss = false;
  LocalTime starts_at;
  /// What is due in that span comes at its end.
  LocalTime held_from = kNever;
  LocalTime held_until = kNever;
  /// So does what is due in each of these.
  std::vector<std::pair<LocalTime, LocalTime>> pauses;

  Bytes output;
  size_t told_lost = 0;
  bool was_told_of_hidden_loss = false;
  Duration longest_wait{};
  /// By how much a datagram was dated before its time on this source's own input.
  Duration most_early{};
  Splicer splicer{*this};
  InputLoans loans{links, splicer};

  [[nodiscard]] Bytes what_came() const {
    Bytes came;
    for (size_t at = 0; at < kDatagrams; ++at) {
      if (at < kFirstLossy || at >= kEndLossy || !is_lost(at))
        Writer(came).raw(ByteView(input).subspan(at * kRtpPayloadBytes, kRtpPayloadBytes));
    }
    return came;
  }

 private:
  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    loans.handle_message(now, from.id, message);
  }

  LocalTime advance(LocalTime now) override {
    const auto has_now = [now](const auto& span) { return now >= span.first && now < span.second; };
    const bool is_held =
        has_now(std::pair(held_from, held_until)) || std::ranges::any_of(pauses, has_now);
    for (; !is_held && next_ < kDatagrams && starts_at + (next_ * kDatagramTime) <= now; ++next_) {
      if (next_ == 0) splicer.handle_restart(now, {.may_hide_loss = !tells_of_loss});
      if (next_ >= kFirstLossy && next_ < kEndLossy && is_lost(next_)) {
        ++lost_;
        continue;
      }
      if (tells_of_loss && lost_ > 0) splicer.handle_loss(now, lost_ * kRtpPayloadBytes);
      lost_ = 0;
      splicer.handle_bytes(now, now,
                           ByteView(input).subspan(next_ * kRtpPayloadBytes, kRtpPayloadBytes));
    }
    loans.advance(now, 1200ms, true);
    LinkHost::advance(now);
    return now + 1ms;
  }

  void handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration /*doubt*/) override {
    const LocalTime due = starts_at + (output.size() / kRtpPayloadBytes * kDatagramTime);
    most_early = std::max(most_early, due - arrived);
    Writer(output).raw(bytes);
    longest_wait = std::max(longest_wait, now - arrived);
  }
  void handle_loss(LocalTime /*now*/, size_t most_bytes) override { told_lost += most_bytes; }
  void handle_restart(LocalTime /*now*/, InputSender /*sender*/) override {}
  void handle_legs(std::vector<LegStatus> /*legs*/) override {}
  void expect_hidden_loss() override { was_told_of_hidden_loss = true; }

  size_t next_ = 0;
  size_t lost_ = 0;
};

class InputLoansTest : public testing::TestWithParam<bool> {
 protected:
  InputLoansTest() {
    one.dialling = {other.address};
    one.tells_of_loss = other.tells_of_loss = GetParam();
    network.loss = 0.03;
  }
  void run() { network.run_for((kDatagrams * kDatagramTime) + 1s); }
  static int draw(size_t datagram) { return static_cast<int>(mix(datagram) % 100); }
  void lose_three_percent_on_each_leg() {
    one.is_lost = [](size_t datagram) { return draw(datagram) < 3; };
    other.is_lost = [](size_t datagram) { return draw(datagram) >= 97; };
  }
  void expect_both_whole() {
    run();
    for (const SourceHost* source : {&one, &other}) {
      EXPECT_TRUE(source->output == source->input)
          << "from datagram "
          << (std::ranges::mismatch(source->output, source->input).in1 - source->output.begin()) /
                 kRtpPayloadBytes;
      EXPECT_EQ(source->told_lost, 0);
    }
  }

  test::TestNetwork network;
  SourceHost one{network, "one"};
  SourceHost other{network, "other"};
};

INSTANTIATE_TEST_SUITE_P(RawAndRtp, InputLoansTest, testing::Bool());

TEST_P(InputLoansTest, WholeInputsWaitForNothingAndLendNothing) {
  size_t bytes = 0;
  network.tamper = [&](test::Datagram& datagram) { return (bytes += datagram.bytes.size()) > 0; };
  expect_both_whole();
  EXPECT_EQ(one.longest_wait, 0ms);
  EXPECT_EQ(one.splicer.mended_at(), kLongAgo);
  EXPECT_LT(bytes, one.input.size() / 20);
}

/// A test has several of these worlds, each from a seed.
class PausingEncoder : public InputLoansTest {
 public:
  explicit PausingEncoder(int seed) : random_(seed) {
    other.starts_at += from_seconds(random_.between(0, seed % 2 == 0 ? 0.002 : 0.06));
    for (Duration at = kFirstLossy * kDatagramTime; at < kEndLossy * kDatagramTime;) {
      const Duration length = from_seconds(random_.between(0.005, 0.2));
      for (SourceHost* source : {&one, &other})
        source->pauses.emplace_back(source->starts_at + at, source->starts_at + at + length);
      at += length + from_seconds(random_.between(0.01, 0.6));
    }
  }
  void TestBody() override {}

  /// As a share of the feed, with both ways added up.
  double traffic() {
    size_t bytes = 0;
    network.tamper = [&](test::Datagram& datagram) { return (bytes += datagram.bytes.size()) > 0; };
    expect_both_whole();
    return static_cast<double>(bytes) / static_cast<double>(one.input.size());
  }

  /// Sixteen datagrams leave every counter as it was, so only the loan can show their loss.
  void expect_whole_with_losses_in_pauses() {
    std::set<size_t> lost;
    for (const auto& [from, until] : one.pauses) {
      const size_t first = ((from - one.starts_at) / kDatagramTime) + 1;
      const size_t count = until - from > 50ms ? 16 : 1;
      for (size_t datagram = first; datagram < first + count; ++datagram) lost.insert(datagram);
    }
    one.is_lost = [lost](size_t datagram) { return lost.contains(datagram); };
    expect_both_whole();
  }

 private:
  Random random_;
};

TEST_P(InputLoansTest, AnEncodersPausesAreNotLent) {
  double sum = 0;
  for (int seed = 1; seed <= 10; ++seed) sum += PausingEncoder(seed).traffic();
  EXPECT_LT(sum / 10, 0.5);
}

TEST_P(InputLoansTest, ButWhatIsLostInThemIs) {
  for (int seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    PausingEncoder(seed).expect_whole_with_losses_in_pauses();
  }
}

TEST_P(InputLoansTest, LossesOfDifferentPacketsCostNothing) {
  lose_three_percent_on_each_leg();
  expect_both_whole();
  EXPECT_GT(one.splicer.mended_at(), one.starts_at);
}

TEST_P(InputLoansTest, NothingIsLentBetweenTwoMuxers) {
  lose_three_percent_on_each_leg();
  other.loans.set_cold(true);
  run();
  for (const SourceHost* source : {&one, &other})
    EXPECT_TRUE(source->output == source->what_came());
}

TEST_P(InputLoansTest, AnInputThatGoesOnSecondsLaterRepeatsNothingThatWasLent) {
  network.run_for(3s);
  one.starts_at += 1500ms;
  expect_both_whole();
}

TEST_P(InputLoansTest, ALoanOverALongPathIsLittleMoreThanTheFeed) {
  network.one_way = 90ms;
  size_t bytes = 0;
  network.tamper = [&](test::Datagram& datagram) {
    return datagram.from != one.address || (bytes += datagram.bytes.size()) > 0;
  };
  other.is_lost = [](size_t datagram) { return draw(datagram) < 3; };
  run();
  EXPECT_LT(bytes, one.input.size() * 5 / 4);
}

TEST_P(InputLoansTest, ALeaderWhoseUplinkHasNoRoomLendsNothing) {
  one.loans.set_uplink(6e6, 5e6);
  other.is_lost = [](size_t datagram) { return draw(datagram) < 3; };
  run();
  EXPECT_TRUE(other.output == other.what_came());
}

TEST_P(InputLoansTest, TheLegsMayBeFarApart) {
  lose_three_percent_on_each_leg();
  other.starts_at += 150ms;
  expect_both_whole();
}

TEST_P(InputLoansTest, ALenderThatIsAheadMakesNoPacketEarly) {
  network.one_way = 2ms;
  one.starts_at += 120ms;
  one.is_lost = [](size_t datagram) { return datagram % 500 < 100; };
  expect_both_whole();
  EXPECT_LT(one.most_early, kDatagramTime);
}

TEST_P(InputLoansTest, ALenderThatHasJustBeenHeldUpMakesNoPacketEarly) {
  other.held_from = other.starts_at + 2s;
  other.held_until = other.starts_at + 2900ms;
  one.is_lost = [](size_t datagram) { return datagram >= 1480 && datagram < 1540; };
  expect_both_whole();
  EXPECT_LT(one.most_early, kDatagramTime);
}

TEST_P(InputLoansTest, NorDoesOneThatWasHeldUpForAllThatItsBorrowerRemembers) {
  other.held_from = other.starts_at + 1200ms;
  other.held_until = other.starts_at + 4s;
  one.is_lost = [](size_t datagram) { return datagram >= 1950 && datagram < 2030; };
  run();
  EXPECT_TRUE(one.output == one.what_came());
  EXPECT_LT(one.most_early, kDatagramTime);
}

TEST_P(InputLoansTest, ALoanGoesOnAsLateAsItsBorrowersInputHasJustBecome) {
  one.is_lost = [](size_t datagram) { return datagram >= 1560 && datagram < 1620; };
  network.run_for(3s);
  one.starts_at += 70ms;
  // By the new start, what has been passed on was early.
  network.run_for(150ms);
  one.most_early = {};
  expect_both_whole();
  EXPECT_LT(one.most_early, kDatagramTime);
}

TEST_P(InputLoansTest, ABorrowerLooksForTheLossesThatItsLendersTransportHides) {
  one.tells_of_loss = true;
  one.is_lost = [](size_t datagram) { return datagram == 1000; };
  expect_both_whole();
  EXPECT_EQ(one.was_told_of_hidden_loss, !other.tells_of_loss);
}

TEST_P(InputLoansTest, OutagesOfEveryLengthAreBridged) {
  // Among them are those of 16 and 32 datagrams, which no continuity counter shows.
  one.is_lost = [](size_t datagram) { return datagram % 100 < datagram / 100 && datagram < 3300; };
  other.is_lost = [](size_t datagram) { return datagram >= 3400; };
  expect_both_whole();
}

TEST_P(InputLoansTest, OnlyWhatBothLegsLackIsMissing) {
  one.is_lost = [](size_t datagram) { return datagram >= 1000 && datagram < 1005; };
  other.is_lost = [](size_t datagram) { return datagram >= 1003 && datagram < 1009; };
  run();
  Bytes expected = one.input;
  expected.erase(expected.begin() + (1003 * kRtpPayloadBytes),
                 expected.begin() + (1005 * kRtpPayloadBytes));
  for (const SourceHost* source : {&one, &other}) {
    EXPECT_TRUE(source->output == expected);
    EXPECT_EQ(source->told_lost, GetParam() ? 2 * kRtpPayloadBytes : 0);
  }
}

TEST_P(InputLoansTest, ALoanThatComesAfterItsHoleWasGivenUpIsNotPassedOn) {
  Splicer& splicer = one.splicer;
  const auto datagrams = [&](size_t first, size_t count = 1) {
    return ByteView(one.input).subspan(first * kRtpPayloadBytes, count * kRtpPayloadBytes);
  };
  const auto time_of = [&](size_t datagram) { return one.starts_at + (datagram * kDatagramTime); };
  splicer.set_patience(time_of(0), 100ms);
  for (size_t at = 0; at < 150; ++at) {
    if (at == 50) at = 70;
    if (at == 70 && GetParam()) splicer.handle_loss(time_of(at), 20 * kRtpPayloadBytes);
    splicer.handle_bytes(time_of(at), time_of(at), datagrams(at));
    splicer.advance(time_of(at));
  }
  for (size_t at = 45; at < 60; ++at)
    splicer.borrowed().add_datagram(datagrams(at), time_of(at), {}, {});
  // Our own input pauses, which is when a loan is looked at.
  splicer.advance(time_of(250));

  Bytes expected;
  Writer(expected).raw(datagrams(0, 50));
  Writer(expected).raw(datagrams(70, 80));
  EXPECT_TRUE(one.output == expected);
}

TEST_P(InputLoansTest, AnotherEncodersPacketsAreNeverTakenNorWaitedFor) {
  other.input = encode_stream({.first_dts = 77 * ts::kTicksPerSecond, .seed = 2});
  one.is_lost = [](size_t datagram) { return datagram % 500 == 0; };
  run();
  EXPECT_EQ(one.output.size(), one.input.size() - (7 * kRtpPayloadBytes));
  EXPECT_EQ(one.longest_wait, 0ms);
}

TEST_P(InputLoansTest, ASoundTrackInCommonDoesNotMakeTwoEncodersOne) {
  one.input = encode_stream({.sound_period = 1000});
  other.input = encode_stream({.seed = 2, .sound_period = 1000});
  one.is_lost = [](size_t datagram) { return datagram % 50 == 0; };
  run();
  EXPECT_TRUE(one.output == one.what_came());
  EXPECT_EQ(one.longest_wait, 0ms);
}

TEST_P(InputLoansTest, APauseIsNoHoleForAnotherMuxersPackets) {
  // The other muxer has the same pictures, and puts more packets wherever ours pauses.
  const ts::TestStreamShape shape;
  ts::TestStream encoder(shape);
  Bytes extra(ts::kPacketBytes, 0xff);
  std::ranges::copy(std::array{0x47, 0x03, 0x00, 0x10}, extra.begin());
  Splicer& splicer = one.splicer;
  LocalTime now = one.starts_at;
  splicer.set_patience(now, 230ms);
  splicer.handle_restart(now, {.may_hide_loss = !GetParam()});
  Bytes expected;
  for (int frame = 0; frame < 200; ++frame) {
    const Bytes bytes = encoder.next_frame();
    Writer(expected).raw(bytes);
    splicer.handle_bytes(now, now, bytes);
    splicer.borrowed().add_datagram(bytes, now, {}, {});
    const bool pauses = frame % 50 == 40;
    if (pauses) splicer.borrowed().add_datagram(extra, now + 1ms, {}, {});
    for (const LocalTime next = now + (pauses ? 150ms : 16ms); now < next; now += 1ms)
      splicer.advance(now);
  }
  EXPECT_TRUE(one.output == expected);
  EXPECT_EQ(one.splicer.mended_at(), kLongAgo);
}

TEST_P(InputLoansTest, ASenderThatReconnectsWithAnotherMuxerRepeatsNothingOfALoan) {
  constexpr Duration kFrameTime = 20ms;
  constexpr ts::Ticks kFrameTicks = ts::kTicksPerSecond / 50;
  const std::vector<Bytes> before = ts::TestStream({.frame_ticks = kFrameTicks}).frames(200);
  const std::vector<Bytes> after =
      ts::TestStream({.pcr_pid = 0x30, .frame_ticks = kFrameTicks}).frames(200);
  Splicer& splicer = one.splicer;
  const auto time_of = [&](int frame) { return one.starts_at + (frame * kFrameTime); };
  const int lenders_lead = GetParam() ? 5 : 0;
  splicer.set_patience(time_of(0), 230ms);
  for (int frame = 0, lent = 0, own = 0; frame < 190; ++frame) {
    for (; lent <= frame + lenders_lead; ++lent)
      splicer.borrowed().add_datagram(before[lent], time_of(lent), {}, {});
    // The new sender is held until the old one has been silent for 300 ms.
    for (; own <= frame && (frame < 100 || frame >= 115); ++own) {
      if (own == 100) splicer.handle_restart(time_of(frame), {.under_way = true});
      splicer.handle_bytes(time_of(frame), time_of(own), own < 100 ? before[own] : after[own]);
    }
    for (Duration later{}; later < kFrameTime; later += 1ms)
      splicer.advance(time_of(frame) + later);
  }
  std::vector<ts::Ticks> stamps;
  ts::for_each_packet(one.output, [&](const ts::Packet& packet) {
    if (const auto start = ts::pes_start(packet); start && start->is_video())
      stamps.push_back(start->dts.value());
  });
  EXPECT_EQ(stamps.size(), 190);
  EXPECT_EQ(std::ranges::adjacent_find(stamps, std::greater_equal()), stamps.end());
}

TEST_P(InputLoansTest, ABacklogBehindAHoleIsNotHeldWhole) {
  Splicer& splicer = one.splicer;
  const LocalTime now = one.starts_at + (kDatagrams * kDatagramTime);
  splicer.set_patience(now, 230ms);
  size_t most_held = 0;
  for (size_t at = 0; at < kDatagrams; ++at) {
    if (at % 1000 == 50) continue;
    splicer.handle_bytes(now, one.starts_at + (at * kDatagramTime),
                         ByteView(one.input).subspan(at * kRtpPayloadBytes, kRtpPayloadBytes));
    most_held = std::max(most_held, splicer.own().end() - splicer.own().begin());
  }
  EXPECT_LT(most_held, 7 * (1500ms / kDatagramTime));
  EXPECT_EQ(one.output.size(), (kDatagrams - 4) * kRtpPayloadBytes);
}

TEST_P(InputLoansTest, ContentThatRecursIsJoinedAtTheRightPlace) {
  for (SourceHost* source : {&one, &other})
    source->input = encode_stream({.keyframe_every = 1000, .sound_period = 16, .is_still = true});
  one.is_lost = [](size_t datagram) { return datagram % 200 < 1 + (datagram / 200); };
  other.is_lost = [](size_t datagram) { return (datagram + 100) % 200 < 1 + (datagram / 200); };
  other.starts_at += 60ms;
  expect_both_whole();
}

TEST_P(InputLoansTest, PaddingAfterAHoleIsPassedOnOnceAndInItsPlace) {
  one.input = other.input = encode_stream({.mux_bps = 5e6});
  // On raw UDP only a loss of video shows at once.
  one.is_lost = [&](size_t datagram) {
    const ts::Packet first(ByteView(one.input).subspan(datagram * kRtpPayloadBytes));
    return draw(datagram) < 5 && first.pid() == 0x100;
  };
  expect_both_whole();
}

TEST_P(InputLoansTest, NoLossAnywhereMakesTheOutputGoBack) {
  network.loss = 0.3;
  const auto drops_out = [](size_t salt) {
    return [=](size_t datagram) {
      return draw((datagram / 25) + salt) < 20 || draw(datagram + salt) < 2;
    };
  };
  for (SourceHost* source : {&one, &other}) source->input = encode_stream({.sound_period = 16});
  one.is_lost = drops_out(10'000);
  other.is_lost = drops_out(20'000);
  other.starts_at += 80ms;
  run();
  for (const SourceHost* source : {&one, &other}) {
    auto next = source->input.begin();
    for (ByteView rest = source->output; !rest.empty(); rest = rest.subspan(ts::kPacketBytes)) {
      next = std::search(next, source->input.end(), rest.begin(), rest.begin() + ts::kPacketBytes);
      ASSERT_TRUE(next != source->input.end());
      next += ts::kPacketBytes;
    }
    EXPECT_GT(source->output.size(), source->what_came().size());
  }
}

TEST_P(InputLoansTest, NullPacketsKeepTheirPlaces) {
  one.input = other.input = encode_stream({.mux_bps = 5e6});
  // Nothing shows a raw input's loss of null packets alone.
  one.tells_of_loss = other.tells_of_loss = true;
  other.starts_at += GetParam() ? 40ms : 0ms;
  lose_three_percent_on_each_leg();
  expect_both_whole();
}

}  // namespace
}  // namespace lockstep
