#pragma once

// Where `lockstep apply` calls, as a visitor with an operator's key. It may read the table of
// rights, hand in signed records, and call the roll: the server asks the hosts that it is linked to
// what they run, and passes on their receipts. So edges behind a NAT are heard too, and nothing is
// sent or kept while nobody asks.

#include <functional>

#include "core/base/rate_limit.h"
#include "core/control/part_query.h"
#include "core/control/record_set.h"
#include "core/link/links.h"
#include "core/link/message_type.h"

namespace lockstep {

/// Each answer has the type of its question.
enum class DeskMessage : std::uint8_t {
  /// Empty. Each page of the table is an answer.
  kTable = static_cast<std::uint8_t>(Channel::kControl) + 11,
  /// A HandedRecord, answered by a RecordVerdict.
  kHandover,
  /// The hosts' ids, answered by lists of receipts.
  kRollCall,
  /// From the server to a host, and back.
  kAskReceipt,
  kReceipt,
};

struct HandedRecord {
  std::uint32_t number = 0;
  /// Only say whether it is held.
  bool is_question = false;
  ControlRecord record;

  static auto fields(auto& self) { return std::tie(self.number, self.is_question, self.record); }
};

struct RecordVerdict {
  std::uint32_t number = 0;
  /// Or for a revocation, one that covers it.
  bool is_held = false;

  static auto fields(auto& self) { return std::tie(self.number, self.is_held); }
};

/// How a host stands towards the plan.
struct PlanReceipt {
  NodeId host{};
  UtcTime key_issued{};
  UtcTime table_version{};
  /// With those of other tables that hold together with it.
  std::uint16_t table_records = 0;
  /// Of the last part that it has considered.
  UtcTime part_version{};
  /// If the host runs by its own file and not by a part, when the plan wrote that.
  std::optional<UtcTime> file_stamp;
  /// See settings_proof().
  std::uint64_t settings = 0;
  std::string program;
  /// The settings that wait for a restart.
  std::string for_restart;
  /// Why that part is not in force.
  std::string failure;

  static auto fields(auto& self) {
    return std::tie(self.host, self.key_issued, self.table_version, self.table_records,
                    self.part_version, self.file_stamp, self.settings, self.program,
                    self.for_restart, self.failure);
  }
};

/// Shows an operator which settings a host has. Only those two can make it, so a server can neither
/// forge it nor try passphrases against it.
std::uint64_t settings_proof(const Credentials& own, const Certificate& other,
                             const Digest& settings);

class PlanDesk {
 public:
  PlanDesk(Links& links, const RecordSet& records,
           std::function<void(LocalTime, const ControlRecord&)> offer)
      : links_(links), records_(records), offer_(std::move(offer)) {}

  /// `receipt` needs only what the program knows: the part's version and the texts.
  void set_receipt(PlanReceipt receipt, const Digest& settings);

  PartQuery& part_query() { return part_query_; }

  void handle_visitor(LocalTime now, const Peer& from, ByteView message);
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  void tick(LocalTime now);

 private:
  struct RollCall {
    LocalTime asked_at = kLongAgo;
    std::vector<PlanReceipt> unsent;
    size_t unsent_bytes = 0;
  };

  void take(LocalTime now, const Peer& from, const HandedRecord& handover);
  void call_roll(LocalTime now, const Peer& from, const std::vector<NodeId>& hosts);
  [[nodiscard]] PlanReceipt receipt_for(const Certificate& visitor) const;
  void pass_on(LocalTime now, NodeId visitor, PlanReceipt receipt);
  void flush(LocalTime now, NodeId visitor, RollCall& call);

  Links& links_;
  const RecordSet& records_;
  std::function<void(LocalTime, const ControlRecord&)> offer_;
  PartQuery part_query_{links_, records_};
  PlanReceipt receipt_;
  Digest settings_{};
  /// By visitor.
  std::map<NodeId, RollCall> calls_;
  /// In packets and signatures checked, for all visitors.
  RateLimit work_{200us, 2048};
  RateLimit receipts_in_{200us, 4096};
  /// Each costs a key exchange.
  RateLimit receipts_asked_{10ms, 64};
};

}  // namespace lockstep
