#pragma once

// Keys expire by the date, and any one host's date may be wrong. So a key is judged by the dates of
// the source and of the hosts nearby together.

#include <optional>
#include <unordered_map>
#include <vector>

#include "core/link/wire.h"

namespace lockstep {

/// A date, held as its distance from local time so that it keeps running.
struct RunningDate {
  Duration offset{};

  static RunningDate from(LocalTime now, UtcTime date) {
    return {date.time_since_epoch() - now.time_since_epoch()};
  }
  [[nodiscard]] UtcTime at(LocalTime now) const { return UtcTime(now.time_since_epoch() + offset); }
  auto operator<=>(const RunningDate&) const = default;
};

/// Decides which of the set's certificates are still good.
class Admission {
 public:
  void set_source_date(RunningDate date) { source_date_ = date; }
  void set_host_date(LocalTime now, UtcTime date);
  using HostDate = std::pair<NodeId, RunningDate>;
  void set_peer_dates(LocalTime now, std::vector<HostDate> dates);
  /// The date of issue of this node's own key, which the authority has signed.
  void set_own_issue(UtcTime issued) { own_issue_ = issued; }
  [[nodiscard]] const std::optional<RunningDate>& host_date() const { return host_date_; }

  /// The earlier of the source's date and the median of the hosts' dates, so that neither a wrong
  /// source nor a wrong host ends a key early. `newcomer` is one more host, or a peer's new word.
  [[nodiscard]] std::optional<UtcTime> agreed_date(LocalTime now,
                                                   std::optional<HostDate> newcomer = {}) const;

  /// That, or else this host's own.
  [[nodiscard]] std::optional<UtcTime> likeliest_date(LocalTime now) const {
    return source_date_ || !host_date_ ? agreed_date(now) : host_date_->at(now);
  }

  void revoke(NodeId node, UtcTime issued);

  /// Why a genuine certificate is no longer good, if it is not.
  [[nodiscard]] std::optional<wire::Reason> objection(
      LocalTime now, const Certificate& certificate,
      std::optional<RunningDate> newcomer = {}) const;
  [[nodiscard]] bool is_revoked(std::string_view node, UtcTime issued) const;
  /// A source cannot vouch for its own key, since it could set its date back. So that key ends by
  /// the date of most hosts alone, or once both this host's date and its key's issue are past it.
  [[nodiscard]] bool is_expired_source(const Certificate& certificate) const;

 private:
  std::optional<RunningDate> source_date_;
  std::optional<RunningDate> host_date_;
  std::vector<HostDate> peer_dates_;
  /// What most hosts have reached, if there is any but this one.
  UtcTime hosts_date_{};
  UtcTime own_issue_{};
  UtcTime host_has_reached_ = UtcTime::max();
  std::unordered_map<NodeId, UtcTime> revoked_;
};

/// Completes "... because ".
std::string_view explain(wire::Reason reason);

}  // namespace lockstep
