#include "core/input/content_watch.h"

#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/ts/splice_cue.h"

namespace lockstep::io {
namespace {

Bytes operator+(Bytes one, const Bytes& other) {
  std::ranges::copy(other, std::back_inserter(one));
  return one;
}

Bytes section_of(std::uint8_t table, const Bytes& body) {
  Bytes section = Bytes{table, 0x30, static_cast<std::uint8_t>(body.size() + 4)} + body;
  const std::uint32_t crc = ts::section_crc(section);
  for (const unsigned shift : {24U, 16U, 8U, 0U}) section.push_back((crc >> shift) & 0xffU);
  return section;
}

Bytes cue_of(std::uint8_t type, const Bytes& command, const Bytes& descriptors = {}) {
  // The adjustment is one second.
  const Bytes head{
      0, 0, 0, 0x01, 0x5f, 0x90, 0, 0xff, 0xf0, static_cast<std::uint8_t>(command.size()), type};
  return section_of(
      0xfc, head + command + Bytes{0, static_cast<std::uint8_t>(descriptors.size())} + descriptors);
}

class ContentWatchTest : public testing::Test, public EventSink, public InputSink {
 public:
  void report(Event event) override { lines.push_back(std::move(event.message)); }
  void handle_bytes(LocalTime /*now*/, LocalTime /*arrived*/, ByteView bytes,
                    Duration /*doubt*/) override {
    passed += bytes.size();
  }
  void handle_loss(LocalTime /*now*/, size_t /*most_bytes*/) override {}
  void handle_restart(LocalTime /*now*/, InputSender /*sender*/) override {}
  void handle_legs(std::vector<LegStatus> /*legs*/) override {}
  [[nodiscard]] LocalTime borrowed_until(LocalTime asked) const override { return asked - 1s; }

  void send(ts::Pid pid, const Bytes& section, int times = 10) {
    Bytes packets;
    for (int time = 0; time < times; ++time)
      ts::append_section(packets, pid, counters[pid], section);
    ContentWatch::Tap(watch, *this).handle_bytes(now, now, packets, {});
  }
  /// With the video, the cues and this sound.
  void run_for(Duration span, const Bytes& sound) {
    for (const LocalTime end = now + span; now < end;) {
      send(0, section_of(0, {0, 1, 0xc1, 0, 0, 0, 1, 0xe0, 0x42}));
      send(0x42,
           section_of(2, Bytes{0, 1, 0xc1, 0, 0, 0xe1, 0, 0xf0, 0} + Bytes{0x1b, 0xe1, 0, 0xf0, 0} +
                             Bytes{0x86, 0xe1, 0xf4, 0xf0, 0} + sound));
      send(256, Bytes(100, 1), 1000);
      watch.review(now += 1s, [this] { return is_on_air; });
    }
  }

  const Bytes english{0x0f, 0xe1, 1, 0xf0, 6, 0x0a, 4, 'e', 'n', 'g', 0};
  const Bytes spanish{0x81, 0xe1, 2, 0xf0, 6, 0x0a, 4, 's', 'p', 'a', 0};
  LocalTime now{};
  bool is_on_air = true;
  ContentWatch watch{*this};
  std::map<ts::Pid, unsigned> counters;
  std::vector<std::string> lines;
  size_t passed = 0;
};

TEST_F(ContentWatchTest, TheLegsHearOfALoanThroughTheTap) {
  EXPECT_EQ(ContentWatch::Tap(watch, *this).borrowed_until(now), now - 1s);
}

TEST_F(ContentWatchTest, ASlateWithOtherTracksRaisesNoAlarm) {
  run_for(3s, english + spanish);
  ContentWatch::Tap(watch, *this).handle_restart(now, {.is_slate = true});
  run_for(3s, english);
  EXPECT_EQ(watch.trouble(), std::nullopt);
  ContentWatch::Tap(watch, *this).handle_restart(now, {});
  run_for(3s, english);
  EXPECT_NE(watch.trouble(), std::nullopt);
}

TEST_F(ContentWatchTest, ListsEachPidWithItsCodecLanguageAndRate) {
  using testing::FieldsAre;
  run_for(2s, english + spanish);
  EXPECT_THAT(
      watch.streams(),
      testing::ElementsAre(FieldsAre(256, "H.264", "", 1'504'000), FieldsAre(257, "AAC", "eng", 0),
                           FieldsAre(258, "AC-3", "spa", 0), FieldsAre(500, "SCTE-35", "", 0)));
  EXPECT_FALSE(watch.trouble());
  EXPECT_EQ(passed, ts::kPacketBytes * 2040);
}

TEST_F(ContentWatchTest, AChangeOnAirIsAnAlarmUntilItIsUndoneOrOld) {
  run_for(2s, english + spanish);
  run_for(1min, english);
  EXPECT_EQ(watch.trouble(), "the input has lost PID 258 (AC-3, spa)");
  run_for(1s, english + spanish);
  EXPECT_FALSE(watch.trouble());
  run_for(1s, spanish);
  EXPECT_EQ(watch.trouble(), "the input has lost PID 257 (AAC, eng)");
  run_for(5min, spanish);
  EXPECT_FALSE(watch.trouble());
}

TEST_F(ContentWatchTest, AChangeOffAirIsOnlyLogged) {
  is_on_air = false;
  run_for(2s, english);
  run_for(1s, english + spanish);
  is_on_air = true;
  run_for(2s, english + spanish);
  EXPECT_FALSE(watch.trouble());
  EXPECT_EQ(lines.back(), "the input has gained PID 258 (AC-3, spa)");
}

TEST_F(ContentWatchTest, LogsEachCueOnceAndNoHeartbeat) {
  run_for(1s, english);
  lines.clear();
  const Bytes ten_seconds{0xfe, 0, 0x0d, 0xbb, 0xa0};
  send(500, cue_of(0, {}));
  send(500, cue_of(7, {}));
  send(500,
       cue_of(5, Bytes{0, 0, 0, 7, 0x7f, 0xef} + ten_seconds + ten_seconds + Bytes{0, 1, 0, 0}));
  send(500, cue_of(5, {0, 0, 0, 8, 0x7f, 0x5f, 0, 1, 0, 0}));
  send(500, cue_of(6, ten_seconds,
                   Bytes{2, 22, 'C', 'U', 'E', 'I', 0, 0, 0, 9, 0x7f, 0xff} +
                       Bytes{0, 0, 0x29, 0x32, 0xe0, 1, 2, 'a', 'b', 0x34, 0, 0}));
  send(500, cue_of(5, {0, 0}));
  EXPECT_THAT(lines, testing::ElementsAre(
                         "SCTE-35 on PID 500: splice_insert, event 7, out of the network, at PTS "
                         "11.000 s, for 10.0 s",
                         "SCTE-35 on PID 500: splice_insert, event 8, back to the network, at once",
                         "SCTE-35 on PID 500: time_signal, at PTS 11.000 s; segmentation event 9 "
                         "of type 0x34, for 30.0 s",
                         "SCTE-35 on PID 500: splice_insert, cut short"));
}

TEST(SpliceCue, AnyBytesGiveALineThatNamesTheCommand) {
  Random random(1);
  for (int round = 0; round < 10'000; ++round) {
    Bytes noise(random.below(60));
    for (std::uint8_t& byte : noise) byte = random.below(256);
    const auto cue =
        ts::read_splice_cue(cue_of(5, noise, Bytes{2, 40, 'C', 'U', 'E', 'I'} + noise));
    ASSERT_TRUE(cue && cue->text.starts_with("splice_insert"));
  }
}

}  // namespace
}  // namespace lockstep::io
