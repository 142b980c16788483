#include "app/program/taker_gate.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

class TakersGate : public testing::Test, public EventSink {
 protected:
  TakersGate() {
    url.site = "tv2";
    gate.set_outputs({url});
  }
  void report(Event event) override { events.push_back(event.message); }

  void know(const Freshness& freshness) {
    gate.set_rights({{{"tv2", Spans({Span{kDate, kDate + 1h}})}}, freshness});
  }
  bool gets(FrameNumber number, const LogRank& bound_by) {
    const Frame frame{.number = number, .latency = 1s, .capture_utc = kDate, .bound_by = bound_by};
    return !gate.admit(frame, kDeadline, 0s).empty();
  }

  static constexpr LocalTime kDeadline{1h};
  static constexpr UtcTime kDate{24h * 20'000};
  StreamUrl url;
  TakerGate gate{*this};
  std::vector<std::string> events;
};

TEST_F(TakersGate, OpensOnlyByRightsThatAreAsNewAsTheFrame) {
  know({});
  EXPECT_FALSE(gets(1, {}));
  know({{}, kNever});
  EXPECT_FALSE(gets(2, {.edition = 1}));
  know({{.edition = 1}, kNever});
  EXPECT_TRUE(gets(3, {.edition = 1}));
  EXPECT_FALSE(gets(4, {.edition = 1, .decisions = 1}));
  // A source of an earlier release names no log.
  EXPECT_TRUE(gets(5, {}));
  know({{.edition = 1}, kDeadline - 5s});
  EXPECT_FALSE(gets(6, {}));
}

TEST_F(TakersGate, LogsAndCountsWhatItHoldsBack) {
  know({{}, kNever});
  gets(7, {.edition = 1});
  gets(8, {.edition = 1});
  know({{.edition = 1}, kNever});
  gets(9, {.edition = 1});
  EXPECT_THAT(events, testing::ElementsAre(testing::HasSubstr("tv2 gets no frame"),
                                           testing::HasSubstr("frames 7 to 8")));
  std::vector<OutputDeliveries> outputs{{.output = "own"}, {.output = "srt", .site = "tv2"}};
  gate.add_held({OutputName::of(url, "srt")}, outputs);
  EXPECT_TRUE(outputs[0].frames.empty());
  ASSERT_EQ(outputs[1].frames.size(), 2U);
  EXPECT_FALSE(outputs[1].frames[0].taken);
}

}  // namespace
}  // namespace lockstep
