#include "core/control/notice.h"

#include <gtest/gtest.h>

#include "core/control/fact_keys.h"
#include "core/log/entry.h"

namespace lockstep {
namespace {

class Notice : public testing::Test {
 protected:
  /// The source gets an entry at `at`, which was dated `age` before that.
  void add(Duration at, Duration age, std::vector<Edit> edits = {}) {
    const std::uint64_t index = log.size() + 1;
    log.push_back({pack(EntryHeader{{.decisions = index, .index = index}}),
                   pack(Change{.date = kDate + at - age, .edits = std::move(edits)})});
    notices.note_log(kStart + at, kDate + at, log);
  }
  [[nodiscard]] std::uint64_t binding(Duration at) const {
    return notices.binding(kStart + at).decisions;
  }

  static constexpr LocalTime kStart{1h};
  static constexpr UtcTime kDate{24h * 20'000};
  std::vector<SignedEntry> log;
  Notices notices;
};

TEST_F(Notice, RunsFromEachEntrysOwnDate) {
  add(0s, 1s);
  add(1s, 0s);
  EXPECT_EQ(binding(1999ms), 0U);
  EXPECT_EQ(binding(2s), 1U);
  EXPECT_EQ(binding(3999ms), 1U);
  EXPECT_EQ(binding(4s), 2U);
}

TEST_F(Notice, IsOverForWhatASourceLearnsLate) {
  add(0s, 1min);
  EXPECT_EQ(binding(-5s), 1U);
}

TEST_F(Notice, IsNotLengthenedByAWrongDate) {
  add(0s, -24h);
  add(2s, -24h);
  EXPECT_EQ(binding(3s), 1U);
}

TEST_F(Notice, IsLongerForAPlanUnlessASwitchFollows) {
  add(0s, 0s, {{fact::part("oslo", false)}});
  EXPECT_EQ(binding(4s), 0U);
  EXPECT_EQ(binding(5s), 1U);
  add(1s, 0s);
  EXPECT_EQ(binding(4s), 2U);
}

TEST_F(Notice, EndsWithAnEntryThatAForkHasUndone) {
  add(0s, 1min);
  add(0s, 1min);
  log.pop_back();
  notices.note_log(kStart, kDate, log);
  EXPECT_EQ(binding(0s), 1U);
}

}  // namespace
}  // namespace lockstep
