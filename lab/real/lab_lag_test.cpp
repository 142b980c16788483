#include "lab/real/lab_lag.h"

#include <gmock/gmock.h>

#include "lab/check/report.h"
#include "lab/real/agenda.h"

namespace lockstep::lab {
namespace {

using testing::HasSubstr;

TEST(LabLag, ARunSaysThatTheLabFellBehindAndExcusesNothing) {
  EXPECT_THAT((LabLag{{1000, 10, 200ms, 20ms}, 0, 20ms, 120ms}.failings()), testing::IsEmpty());
  EXPECT_EQ((LabLag{{1000, 900, 2s, 20ms}}.failings().size()), 1);

  const Report report{.breaches = {{.kind = "missed"}},
                      .lab_fell_behind = LabLag{{1000, 1, 200ms, 80ms}, 7, 60ms, 1s}.failings()};
  EXPECT_EQ(report.lab_fell_behind.size(), 4);
  EXPECT_FALSE(report.promises_kept());
  EXPECT_THAT(to_text(report), HasSubstr("The lab itself fell behind"));
  EXPECT_THAT(to_json(report), HasSubstr("its sockets lost 7 packets"));
}

TEST(LabLag, TheAgendaKnowsHowLongItWasHeldUp) {
  Agenda agenda(TrueClock::reading(kMeasuredStart));
  agenda.at(kMeasuredStart, [] { std::this_thread::sleep_for(400ms); });
  agenda.run_until(at_second(1));
  EXPECT_GE(agenda.longest_turn(), 399ms);
}

}  // namespace
}  // namespace lockstep::lab
