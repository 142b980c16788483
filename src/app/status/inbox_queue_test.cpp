#include "app/status/inbox_queue.h"

#include <gtest/gtest.h>

#include <map>

namespace lockstep {
namespace {

TEST(InboxQueue, DoesNotGrowWithTimeAndLosesNoEntryOrAbsence) {
  constexpr std::uint64_t kDesks = 300;
  constexpr std::uint64_t kTicks = 200;
  InboxQueue passed;
  InboxQueue unpassed;
  for (std::uint64_t tick = 0; tick < kTicks; ++tick) {
    for (std::uint64_t desk = 1; desk <= kDesks; ++desk) {
      Inbox inbox{.own{.first_entry = tick, .entries{Entry{.first = tick}}}};
      if (tick == desk) inbox.viewpoint.absence.emplace();
      unpassed.add(InboxQueue::Desk{desk}, std::move(inbox));
    }
    if (tick % 7 == 0 || tick + 1 == kTicks) passed.take(unpassed);
  }
  EXPECT_TRUE(unpassed.empty());
  EXPECT_LE(passed.all().size(), InboxQueue::kMostApart + (2 * kDesks));

  std::map<InboxQueue::Desk, std::uint64_t> next;
  std::uint64_t absences = 0;
  for (const auto& [desk, inbox] : passed.all()) {
    ASSERT_EQ(inbox.own.first_entry, next[desk]);
    for (const Entry& entry : inbox.own.entries) ASSERT_EQ(entry.first, next[desk]++);
    absences += inbox.viewpoint.absence ? 1 : 0;
  }
  EXPECT_EQ(absences, kTicks - 1);
  for (const auto& [desk, entries] : next) EXPECT_EQ(entries, kTicks);
}

}  // namespace
}  // namespace lockstep
