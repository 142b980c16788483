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

TEST_F(PlanHandoverTest, ASourceThatLeavesIsRevokedByTheSetsDateIfTheDesksIsSlow) {
  const auto later_by = [&](std::vector<UtcTime> dates, UtcTime key_by_hand = {}) {
    Admissions admitted{.revocations = revocations};
    handover.dates = std::move(dates);
    handover.date_revocation(admitted, test_authority(), "old-source", key_by_hand, kTestDate);
    EXPECT_TRUE(admitted.revocations.at(0).is_genuine(test_credentials("edge", Role::kEdge)));
    return admitted.revoked_until("old-source") - kTestDate;
  };
  EXPECT_EQ(later_by({kTestDate + 1min}), 1min);
  EXPECT_EQ(later_by({kTestDate + 9h, kTestDate + 1min, kTestDate - 9h}), 1min);
  EXPECT_EQ(later_by({kTestDate + 9h, kTestDate}), 0s) << "one server's fast date";
  EXPECT_EQ(later_by({kTestDate + 9000h}), 24h);
  EXPECT_EQ(later_by({kTestDate - 1min}), 0s);
  EXPECT_EQ(later_by({}), 0s);
  EXPECT_EQ(later_by({kTestDate + 1min}, kTestDate + 1s), 0s) << "it would cover the new key";
  handover.hand_over = [](PlanHandover::Records /*records*/, bool /*is_question*/) { return 0; };
  EXPECT_EQ(later_by({kTestDate + 1min}), 0s) << "what the key has signed since must stay void";
}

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

TEST(SoundDate, OnlyOneThatIsADayAheadOfEveryServersIsRefused) {
  const std::vector<UtcTime> dates{kTestDate - 365 * 24h, kTestDate, kTestDate - 365 * 24h};
  EXPECT_THROW(require_sound_date(kTestDate + 180 * 24h, dates), std::runtime_error);
  EXPECT_THROW(require_sound_date(kTestDate + 25h, dates), std::runtime_error);
  EXPECT_NO_THROW(require_sound_date(kTestDate + 23h, dates));
  EXPECT_NO_THROW(require_sound_date(kTestDate - 180 * 24h, dates));
  EXPECT_NO_THROW(require_sound_date(kTestDate, {})) << "no server has answered";
}

}  // namespace
}  // namespace lockstep::test
