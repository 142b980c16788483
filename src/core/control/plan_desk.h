#pragma once

// Where `lockstep apply` calls the roll, as a visitor with an operator's key: the server asks the
// hosts that it is linked to what they run, and passes on their receipts. So edges behind a NAT are
// heard too, and nothing is sent or kept while nobody asks.

#include <functional>

#include "core/base/rate_limit.h"
#include "core/control/messages.h"
#include "core/link/links.h"
#include "core/log/entry.h"

namespace lockstep {

/// How a host stands towards the plan.
struct PlanReceipt {
  NodeId host{};
  UtcTime key_issued{};
  /// Where the host's log or view stands.
  Position position;
  /// The version of the last part that the host has considered.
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
  /// The newest level of the wire that its program speaks.
  std::uint16_t wire_level = 0;
  /// What the site's local.toml does, in a few words.
  std::string local;

  static auto fields(auto& self) {
    return std::tie(self.host, self.key_issued, self.position, self.part_version, self.file_stamp,
                    self.settings, self.program, self.for_restart, self.failure, self.wire_level,
                    self.local);
  }
};

/// Shows an operator which settings a host has. Only those two can make it, so a server can neither
/// forge it nor try passphrases against it.
std::uint64_t settings_proof(const Credentials& own, const Certificate& other,
                             const Digest& settings);

class PlanDesk {
 public:
  PlanDesk(Links& links, std::function<Position()> position)
      : links_(links), position_(std::move(position)) {}

  /// `receipt` needs only what the program knows: the part's version and the texts.
  void set_receipt(PlanReceipt receipt, const Digest& settings);
  [[nodiscard]] const PlanReceipt& receipt() const { return receipt_; }

  void handle_visitor(LocalTime now, const Peer& from, ByteView message);
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  void tick(LocalTime now);

 private:
  struct RollCall {
    LocalTime asked_at = kLongAgo;
    std::vector<PlanReceipt> unsent;
    size_t unsent_bytes = 0;
  };

  void call_roll(LocalTime now, const Peer& from, const std::vector<NodeId>& hosts);
  [[nodiscard]] PlanReceipt receipt_for(const Certificate& visitor) const;
  void pass_on(LocalTime now, NodeId visitor, PlanReceipt receipt);
  void flush(LocalTime now, NodeId visitor, RollCall& call);

  Links& links_;
  std::function<Position()> position_;
  PlanReceipt receipt_;
  Digest settings_{};
  /// By visitor.
  std::map<NodeId, RollCall> calls_;
  /// In packets, for all visitors.
  RateLimit work_{200us, 2048};
  RateLimit receipts_in_{200us, 4096};
  /// Each costs a key exchange.
  RateLimit receipts_asked_{10ms, 64};
};

}  // namespace lockstep
