#include "app/apply/handover.h"

#include <gmock/gmock.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using testing::ElementsAre;

/// The plan removes a source, and the server takes whatever it is handed.
class PlanHandoverTest : public testing::Test {
 protected:
  static ControlRecord revocation_of(const std::string& name) {
    return ControlRecord::revocation(test_authority(), name, kTestDate);
  }

  /// Returns whether the plan is applied.
  bool apply() {
    const std::vector<ControlRecord> parts{{.kind = RecordKind::kPart, .subject = "part"}};
    const std::vector<ControlRecord> table{{.kind = RecordKind::kRights, .subject = "table"}};
    try {
      handover.hand_in(parts, table, revocations);
    } catch (const std::runtime_error&) {
      return false;
    }
    return true;
  }

  size_t take(PlanHandover::Records records, bool is_question) {
    if (is_question) return records.size();
    for (const ControlRecord& record : records) {
      if (std::ranges::count(taken, record.subject) == 0) taken.push_back(record.subject);
    }
    // Whatever happens while the parts are handed in.
    if (!taken.empty()) receipt = later_receipt;
    return 0;
  }

  std::vector<ControlRecord> revocations{revocation_of("old-source")};
  std::vector<std::string> taken;
  const PlanReceipt as_read{.table_version = kTestDate, .table_records = 1};
  std::optional<PlanReceipt> receipt = as_read;
  std::optional<PlanReceipt> later_receipt = as_read;
  PlanHandover handover{.hand_over = std::bind_front(&PlanHandoverTest::take, this),
                        .ask_for_receipt = [this] { return receipt; },
                        .read_at = as_read,
                        .servers = {{"source", as_read}, {"relay", as_read}}};
};

TEST_F(PlanHandoverTest, APlanThatIsRefusedHasRevokedNobody) {
  revocations.push_back(revocation_of("@alice"));
  for (const std::optional<PlanReceipt>& changed :
       {std::optional(PlanReceipt{.table_version = kTestDate + 1s, .table_records = 1}),
        std::optional(PlanReceipt{.table_version = kTestDate, .table_records = 2}),
        std::optional<PlanReceipt>()}) {
    taken.clear();
    receipt = as_read;
    later_receipt = changed;
    EXPECT_FALSE(apply());
    EXPECT_THAT(taken, ElementsAre("part"));
  }
  handover.is_forced = true;
  EXPECT_TRUE(apply());
  EXPECT_THAT(taken, ElementsAre("part", "old-source", "table", "@alice"));
}

TEST_F(PlanHandoverTest, OnlyAnOperatorsRevocationWaitsForEveryRelay) {
  handover.servers["relay"].reset();
  revocations.push_back(revocation_of("@alice"));
  EXPECT_FALSE(apply());
  EXPECT_THAT(taken, ElementsAre());
  revocations.pop_back();
  EXPECT_TRUE(apply());
  EXPECT_THAT(taken, ElementsAre("part", "old-source", "table"));
}

/// Rome is left out of a plan, and granted the feed by a command that has not heard of that.
class FailedPlan : public ::testing::Test {
 protected:
  using Table = std::vector<ControlRecord>;

  static Table after(const Table& last, const Rights& rights = {}) {
    return rights.sign_after(last, test_authority(), last[0].version + 1s);
  }
  /// The rights once an `apply` from a folder with `own` has failed at a relay with `running`.
  [[nodiscard]] std::string outcome(const Table& own, const Table& running) const {
    const Table plan = after(own, {.applied_at = own[0].version + 1s});
    Table held = both.sign_after(first, test_authority(), kTestDate + 1h, Rights::Others::kMerged,
                                 {.granted = {{"cup", {"rome"}}}});
    held.insert(held.end(), plan.begin(), plan.end());
    const PlanHandover handover{.hand_over = [&](PlanHandover::Records records, bool) {
      held.insert(held.end(), records.begin(), records.end());
      return size_t{0};
    }};
    std::ignore = handover.mark_as_failed(own, plan, running, test_authority());
    return Rights::from_pages(held).value().listing();
  }

  const Rights both{.grants = {{"cup", {"oslo", "rome"}}}};
  const Table first = both.sign_after({}, test_authority(), kTestDate);
};

TEST_F(FailedPlan, TakesEffectButUndoesNoConfirmedGrantHoweverOftenItWasPlanned) {
  for (const Table& own : {first, after(first), after(after(first))}) {
    EXPECT_EQ(outcome(own, first), "the feed cup is granted to rome\n");
  }
}

TEST_F(FailedPlan, WeakensNoWithdrawalThatWasReloadedOrApplied) {
  const Table reloaded = after(first);
  EXPECT_EQ(outcome(after(reloaded), reloaded), "no feed is granted to anyone\n");
  const Table applied = after(after(first), {.applied_at = kTestDate + 2s});
  EXPECT_EQ(outcome(after(applied), first), "no feed is granted to anyone\n");
}

}  // namespace
}  // namespace lockstep::test
