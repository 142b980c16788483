#include <gmock/gmock.h>

#include <cstring>
#include <set>

#include "core/base/random.h"
#include "core/fec/decoder.h"
#include "core/fec/encoder.h"

namespace lockstep::fec {
namespace {

using testing::HasSubstr;

const Address kSender = Address::v4(0x7f00'0001, 4000);

/// The same for each `stream` and `number`. One in five is short, as at the end of a frame.
Bytes media(DatagramNumber number, std::uint32_t stream = 1, std::uint32_t source = 7) {
  Random random(mix(number) + stream);
  const io::RtpHeader header = io::rtp_header(number, (number * 100) + random.below(9000), source);
  Bytes datagram(header.begin(), header.end());
  for (size_t packets = random.chance(0.2) ? 1 + random.below(6) : 7; packets > 0; --packets) {
    const std::uint64_t word = random.next();
    datagram.push_back(ts::kSyncByte);
    datagram.resize(datagram.size() + ts::kPacketBytes - 1, word >> 56U);
    std::memcpy(&datagram.end()[-8], &word, sizeof word);
  }
  if (random.chance(0.1)) datagram[1] |= 0x80U;
  return datagram;
}

/// The columns first.
std::vector<Bytes> fec_after(Encoder& encoder, DatagramNumber number, ByteView datagram,
                             bool follows_gap = false) {
  io::RtpHeader header{};
  std::ranges::copy(datagram.first(header.size()), header.begin());
  Encoder::Due due;
  encoder.add(number, header, datagram.subspan(header.size()), due);
  std::ranges::move(due.rows, std::back_inserter(due.columns));
  EXPECT_TRUE(due.columns.empty() || encoder.has_fec_after(number, header) || follows_gap);
  return due.columns;
}

std::set<std::string, std::less<>> set_of(const std::vector<Bytes>& datagrams) {
  std::set<std::string, std::less<>> set;
  for (const Bytes& datagram : datagrams) set.emplace(text_of(datagram));
  return set;
}

Matrix random_matrix(Random& random) {
  const bool has_row_fec = random.chance(0.7);
  const unsigned least = has_row_fec ? 4 : 1;
  const auto columns = static_cast<unsigned>(least + random.below(21 - least));
  const unsigned most_rows = std::min(20U, 100 / columns);
  return {columns, static_cast<unsigned>(4 + random.below(most_rows - 3)), has_row_fec};
}

/// A sender, a path and a decoder, in virtual time.
struct Link {
  explicit Link(const Matrix& matrix, std::optional<Duration> delay = {})
      : encoder(matrix), decoder(delay, [this](io::Chunk chunk) {
          EXPECT_LE(chunk.arrived, now);
          EXPECT_GE(chunk.arrived, got.empty() ? kLongAgo : got.back().arrived);
          longest_hold = std::max(longest_hold, now - chunk.arrived);
          got.push_back(std::move(chunk));
        }) {}

  void wait(Duration span) {
    const LocalTime end = now + span;
    while (decoder.next_wake() <= end) decoder.advance(now = std::max(now, decoder.next_wake()));
    decoder.advance(now = end);
  }
  void arrive(const Bytes& datagram) {
    decoder.note_sender(now, kSender);
    decoder.add({.arrived = now, .bytes = datagram});
  }
  /// Sends the next `count` datagrams, and loses those for which `is_lost` holds.
  void play(size_t count, const std::function<bool(DatagramNumber)>& is_lost = {}) {
    for (; count > 0; --count, ++next) {
      wait(spacing);
      sent.push_back(media(next, stream));
      sent_at.push_back(now);
      const bool lost = is_lost && is_lost(next);
      if (lost) lacking.insert(next);
      if (!lost) arrive(sent.back());
      for (const Bytes& fec : fec_after(encoder, next, sent.back())) {
        if (random.chance(fec_loss)) continue;
        const Packet packet = parse_packet(fec).value();
        std::vector<DatagramNumber>& group = groups.emplace_back();
        const DatagramNumber first = next - static_cast<std::uint16_t>(next - packet.first);
        for (unsigned i = 0; i < packet.count; ++i) group.push_back(first + (i * packet.step));
        decoder.add_fec(now, kSender, fec);
      }
    }
  }
  std::vector<Bytes> finish() {
    wait(3s);
    std::vector<Bytes> bytes;
    for (const io::Chunk& chunk : got) bytes.push_back(chunk.bytes);
    return bytes;
  }
  /// What was sent, less what no use of the rows and columns that arrived can repair.
  std::vector<Bytes> repairable() {
    for (size_t before = 0; std::exchange(before, lacking.size()) != lacking.size();) {
      for (const std::vector<DatagramNumber>& group : groups) {
        const auto lacks = [this](DatagramNumber number) { return lacking.contains(number); };
        if (std::ranges::count_if(group, lacks) == 1) {
          lacking.erase(*std::ranges::find_if(group, lacks));
        }
      }
    }
    std::vector<Bytes> rest;
    for (size_t i = 0; i < sent.size(); ++i) {
      if (!lacking.contains(next - sent.size() + i)) rest.push_back(sent[i]);
    }
    return rest;
  }

  LocalTime now{1h};
  Duration spacing = 500us;
  double fec_loss = 0;
  /// The sequence numbers wrap soon.
  DatagramNumber next = (DatagramNumber{1} << 20U) - 700;
  std::uint32_t stream = 1;
  Random random{1};
  std::vector<Bytes> sent;
  std::vector<LocalTime> sent_at;
  std::set<DatagramNumber> lacking;
  std::vector<std::vector<DatagramNumber>> groups;
  std::vector<io::Chunk> got;
  Duration longest_hold{};
  Encoder encoder;
  Decoder decoder;
};

TEST(Fec, RepairsExactlyWhatItsRowsAndColumnsCanUnderRandomLossesAndBursts) {
  std::uint64_t repaired = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Random random(seed);
    Link link(random_matrix(random));
    link.spacing = from_ms(random.between(0.05, seed % 2 == 0 ? 0.7 : 4));
    link.play(1200);
    const double loss = link.fec_loss = random.between(0, 0.12);
    size_t burst = 0;
    link.play(1500, [&](DatagramNumber /*number*/) {
      burst = burst > 0 ? burst - 1 : random.chance(0.003) ? random.below(25) : 0;
      return burst > 0 || random.chance(loss);
    });
    link.play(200);
    ASSERT_TRUE(link.finish() == link.repairable()) << "seed " << seed;
    EXPECT_LE(link.longest_hold, Decoder::kMostHeldBack);
    EXPECT_EQ(link.decoder.take_warning(), std::nullopt);
    repaired += link.decoder.repaired();
  }
  EXPECT_GT(repaired, 2000);
}

TEST(Fec, QuickFecCostsNoLatencyAndARepairBearsTheTimeOfTheDatagramBehindIt) {
  Link link({10, 10});
  link.play(300);
  link.play(1000, [](DatagramNumber number) { return number % 100 / 10 == 3; });
  link.play(200);
  ASSERT_TRUE(link.finish() == link.sent);
  for (size_t i = 0; i < link.got.size(); ++i) {
    ASSERT_GE(link.got[i].arrived, link.sent_at[i]);
    ASSERT_LE(link.got[i].arrived, link.sent_at[i] + (10 * link.spacing));
  }
}

TEST(Fec, SlowFecGrowsASteadyDelayWithoutAPauseAndAnOutageDoesNot) {
  Link link({5, 5});
  link.spacing = 12ms;
  link.play(300);
  const Duration delay = link.decoder.delay();
  EXPECT_THAT(delay, testing::AllOf(testing::Gt(350ms), testing::Lt(600ms)));
  for (size_t i = 1; i < link.got.size(); ++i) {
    ASSERT_LE(link.got[i].arrived - link.got[i - 1].arrived, 18ms);
  }
  for (const Duration pause : {280ms, 400ms, 900ms, 5000ms}) {
    link.wait(pause);
    link.play(113);
  }
  EXPECT_EQ(link.decoder.delay(), delay);
}

TEST(Fec, SaysWhatLatencyItsFecWouldNeed) {
  Link link({10, 10}, 100ms);
  link.spacing = 5ms;
  link.play(800);
  EXPECT_EQ(link.decoder.delay(), 100ms);
  EXPECT_THAT(link.decoder.take_warning().value_or(""), HasSubstr("latency=900ms"));
}

TEST(Fec, RepairsEvenIfNoRowOrColumnIsEverWhole) {
  Link link({5, 5});
  link.next = 1000;
  link.play(1000, [](DatagramNumber number) { return number % 5 == (1 + (number / 5)) % 5; });
  EXPECT_TRUE(link.finish() == link.sent);
}

TEST(Fec, ADatagramThatComesAfterItsRepairOrTwiceIsPassedOnOnce) {
  Link link({5, 5});
  link.play(100);
  const DatagramNumber late = link.next;
  link.play(20, [late](DatagramNumber number) { return number == late; });
  link.arrive(media(late));
  link.arrive(media(late + 1));
  link.play(100);
  EXPECT_TRUE(link.finish() == link.sent);
  EXPECT_EQ(link.decoder.repaired(), 0);
}

TEST(Fec, ASecondSendersFecRebuildsNothingThoughItsNumbersAreTheSame) {
  for (const std::uint16_t own_address : {0, 1}) {
    const Address other = Address::v4(0x7f00'0001 + own_address, 4002);
    Link link({4, 4});
    Encoder others({4, 4});
    link.fec_loss = 0.1;
    for (int i = 0; i < 2000; ++i) {
      link.play(1, [&](DatagramNumber /*number*/) { return i > 0 && link.random.chance(0.1); });
      link.decoder.note_sender(link.now, other);
      for (const Bytes& fec : fec_after(others, link.next - 1, media(link.next - 1, 2))) {
        link.decoder.add_fec(link.now, other, fec);
      }
    }
    const std::vector<Bytes> got = link.finish();
    EXPECT_THAT(got, testing::SizeIs(testing::Gt(1950)));
    const auto sent = set_of(link.sent);
    EXPECT_TRUE(
        std::ranges::all_of(got, [&](const Bytes& one) { return sent.contains(text_of(one)); }));
    EXPECT_THAT(link.decoder.take_warning().value_or(""), HasSubstr(other.to_string()));
  }
}

TEST(Fec, FollowsASenderThatCountsAfreshAndMixesNothingOfItsTwoRuns) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Random random(seed);
    const Matrix matrix = random_matrix(random);
    Link link(matrix);
    const auto is_lost = [&](DatagramNumber /*number*/) { return random.chance(0.03); };
    link.play(400, is_lost);
    link.wait(from_ms(random.between(0, seed % 2 == 0 ? 20 : 1500)));
    link.next -= seed % 4 < 2 ? 50 + random.below(300) : random.below(65'536);
    link.encoder = Encoder(matrix);
    link.stream = 2;
    link.play(400, is_lost);
    link.play(2100);
    const std::uint64_t before = link.decoder.repaired();
    link.play(400, is_lost);
    const auto sent = set_of(link.sent);
    for (const Bytes& one : link.finish())
      ASSERT_TRUE(sent.contains(text_of(one))) << "seed " << seed;
    EXPECT_GT(link.decoder.repaired(), before) << "seed " << seed;
  }
}

TEST(Fec, ANewCountOvertakesNothingInTheDelay) {
  for (const DatagramNumber back : {100, 399, 401, 450, 1000, 2900, 3100, 40'000}) {
    Link link({10, 10}, 500ms);
    link.play(400);
    link.next -= back;
    link.encoder = Encoder({10, 10});
    link.stream = 2;
    link.play(2000);
    EXPECT_TRUE(link.finish() == link.sent) << back;
  }
}

TEST(Fec, NothingThatIsRepairedOrLateOvertakesASendersFirstDatagram) {
  Link link({5, 5}, 100ms);
  link.next = 1000;
  link.play(50, [](DatagramNumber number) { return number == 1000; });
  link.arrive(media(999));
  const std::vector<Bytes> got = link.finish();
  EXPECT_TRUE(got.front() == media(1001));
  EXPECT_EQ(got.size(), 50);
}

TEST(Fec, WithoutFecALossIsGivenUpAndWhatIsNotRtpPasses) {
  Link link({5, 5});
  link.fec_loss = 1;
  link.play(100, [](DatagramNumber number) { return number % 10 == 5; });
  link.arrive(Bytes(ts::kPacketBytes, ts::kSyncByte));
  link.decoder.add_fec(link.now, kSender, Bytes(100, 0x80));
  EXPECT_EQ(link.finish().size(), 91);
  EXPECT_THAT(link.decoder.take_warning().value_or(""), HasSubstr("not SMPTE 2022-1"));
}

TEST(Fec, TwoEdgesSendTheSameWheneverEachStartedAndWhateverEachMissed) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Random random(seed);
    const Matrix matrix = random_matrix(random);
    Encoder first(matrix);
    Encoder second(matrix);
    const DatagramNumber begins = (65'536 * (1 + random.below(100'000))) - 500;
    const DatagramNumber second_begins = begins + random.below(900);
    const DatagramNumber gap = second_begins + random.below(300);
    const DatagramNumber gap_ends = gap + random.below(150);
    std::set<std::string, std::less<>> all;
    for (DatagramNumber number = begins; number < begins + 2000; ++number) {
      const Bytes datagram = media(number);
      const std::vector<Bytes> fec = fec_after(first, number, datagram);
      all.merge(set_of(fec));
      if (number < second_begins || (number >= gap && number < gap_ends)) continue;
      const std::vector<Bytes> twins = fec_after(second, number, datagram, number == gap_ends);
      for (const Bytes& one : twins) ASSERT_TRUE(all.contains(text_of(one))) << "seed " << seed;
      if (number >= gap_ends + (3 * matrix.size())) {
        ASSERT_TRUE(twins == fec) << "seed " << seed;
      }
    }
  }
}

TEST(Fec, EachStreamIsNumberedWithoutABreakAndSentWhenTheStandardAsks) {
  const Matrix matrix{7, 9};
  Encoder encoder(matrix);
  std::map<bool, std::uint16_t> last;
  size_t count = 0;
  for (DatagramNumber number = 63 * 1000; number <= 63 * 1100; ++number) {
    for (const Bytes& fec : fec_after(encoder, number, media(number))) {
      const Packet packet = parse_packet(fec).value();
      const auto sequence = static_cast<std::uint16_t>(ts::big_endian(ByteView(fec).subspan(2, 2)));
      if (last.contains(packet.is_row)) {
        ASSERT_EQ(sequence, last[packet.is_row] + 1);
      }
      last[packet.is_row] = sequence;
      const std::uint16_t behind = number - packet.first - (packet.step * (packet.count - 1));
      ASSERT_GE(behind, packet.is_row ? 0 : matrix.columns);
      ASSERT_LE(behind, packet.is_row ? 0 : matrix.size());
      ++count;
    }
  }
  EXPECT_EQ(count, (100 * 9) + (99 * 7) + 1);
}

}  // namespace
}  // namespace lockstep::fec
