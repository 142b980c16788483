#include "app/config/opening_hours.h"

#include <gtest/gtest.h>

#include "core/base/utc_text.h"

namespace lockstep {
namespace {

bool is_open(std::string_view hours, const std::string& utc) {
  return OpeningHours::parse(hours).value().is_open(parse_utc(utc).value());
}

// 2027-01-11 and 2027-06-14 are Mondays.
TEST(OpeningHours, FollowTheZoneThroughSummerTime) {
  constexpr std::string_view kShop = "Mon-Fri 09:00-18:00 Europe/Oslo";
  EXPECT_FALSE(is_open(kShop, "2027-01-11T07:59"));
  EXPECT_TRUE(is_open(kShop, "2027-01-11T08:00"));
  EXPECT_TRUE(is_open(kShop, "2027-06-14T07:00"));
  EXPECT_TRUE(is_open(kShop, "2027-06-14T15:59"));
  EXPECT_FALSE(is_open(kShop, "2027-06-14T16:00"));
  EXPECT_FALSE(is_open(kShop, "2027-06-13T12:00"));
}

TEST(OpeningHours, RunPastMidnightAndPastTheWeeksEnd) {
  constexpr std::string_view kBar = "Sat-Mon 20:00-02:00, Wed 0:00-24:00 UTC";
  EXPECT_FALSE(is_open(kBar, "2027-01-09T01:00"));
  EXPECT_TRUE(is_open(kBar, "2027-01-11T01:00"));
  EXPECT_TRUE(is_open(kBar, "2027-01-12T01:59"));
  EXPECT_FALSE(is_open(kBar, "2027-01-12T20:00"));
  EXPECT_TRUE(is_open(kBar, "2027-01-13T23:59"));
  EXPECT_TRUE(is_open("10:00-22:00 America/Sao_Paulo", "2027-01-10T00:30"));
}

TEST(OpeningHours, RefuseWhatIsNotPlain) {
  for (const char* text :
       {"", "UTC", " UTC", "09:00-18:00", "09:00-18:00 Europe/Olso", "09:00-18:00 localtime",
        "09:00-18:00 /usr/share/zoneinfo/UTC", "Man 09:00-18:00 UTC", "09:00-25:00 UTC",
        "09:60-18:00 UTC", "09:00-09:00 UTC", "9-18 UTC", "09:00-18:00, UTC"}) {
    EXPECT_FALSE(OpeningHours::parse(text)) << text;
  }
}

}  // namespace
}  // namespace lockstep
