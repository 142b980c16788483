#pragma once

// The steps by which a command changes the rights beside a running node. It may be killed at any of
// them, so its first table counts as failed. Only once a source has that does it sign one that
// counts, from all that the node has learned by then.

#include <functional>

#include "app/console/local_socket.h"
#include "core/control/signed_rights.h"

namespace lockstep {

/// A running node, as such a command deals with it.
class RightsDesk {
 public:
  enum class Wait : std::uint8_t { kNotAtAll, kForSource, kForAll };

  virtual ~RightsDesk() = default;
  virtual std::vector<ControlRecord> rights() = 0;
  virtual Progress hand_in(const std::vector<ControlRecord>& pages, Wait wait) = 0;
  virtual UtcTime date() = 0;
};

/// The date to sign with: this machine's, unless that is well ahead of the set's, since it would
/// stay in every later table. `ask_set` throws std::runtime_error if the node knows no date.
UtcTime date_for_rights(UtcTime own, const std::function<UtcTime()>& ask_set);

/// Puts `edited`, which was made from `present`, into force. Returns how far that has come.
Progress order_rights(RightsDesk& desk, const Signer& signer,
                      std::span<const ControlRecord> present, const Rights& edited,
                      const Rights::Named& named);

/// Notes it as a hindrance if `pages` have been merged with a table that overrules them.
void check_effect(std::span<const ControlRecord> in_force, std::span<const ControlRecord> pages,
                  const Rights::Named& named, Progress& progress);

}  // namespace lockstep
