#pragma once

// Tells the sources which hosts are there before they have a right to any feed, and how far a plan
// has spread. Telemetry cannot, since it travels in a feed's own tree.
//
// Each host checks in with one of its servers after another. The answers measure its line and its
// oscillator. A server passes what it hears to the sources in full packets, so ten thousand hosts
// cost a source under 200 packets a second, however many feeds there are. A relay could say
// anything here, so this is only ever shown: no frame and no report depends on it.

#include <deque>

#include "core/base/rate_limit.h"
#include "core/host/check_in.h"
#include "core/link/links.h"

namespace lockstep {

struct CheckInAnswer {
  std::uint32_t number = 0;
  /// By the server's oscillator.
  LocalTime arrived{};
  LocalTime answered{};

  static auto fields(auto& self) { return std::tie(self.number, self.arrived, self.answered); }
};

struct PassedCheckIn {
  CheckIn check_in;
  /// How many relays that hear no source have passed it on.
  std::uint8_t detours = 0;

  static auto fields(auto& self) { return std::tie(self.check_in, self.detours); }
};

class Attendance {
 public:
  explicit Attendance(Links& links) : links_(links) {}

  /// Call it about ten times a second. `own` needs only what the links cannot tell.
  void tick(LocalTime now, const CheckIn& own, const std::shared_ptr<const Rights>& plan);
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, ByteView message);
  void forget(NodeId peer);
  /// Empty except at a source.
  [[nodiscard]] const AttendanceSheet& sheet() const { return sheet_; }

 private:
  /// The server's time less ours, give or take half the round trip.
  struct Sample {
    LocalTime at = kLongAgo;
    double offset_s = 0;
    Duration round_trip{};
  };
  struct Server {
    /// The first answer of the last few minutes, and the least round trip since.
    Sample first;
    Duration least_round_trip{};
    double least_drift = 0;
    int unanswered = 0;
  };

  void follow_plan(LocalTime now, const std::shared_ptr<const Rights>& plan);
  void follow_progress(LocalTime now, const LogProgress& own);
  void check_in(LocalTime now, CheckIn own);
  void add_measurements(LocalTime now, CheckIn& own) const;
  void take_answer(LocalTime arrived, const CheckInAnswer& answer);
  void note(LocalTime now, const CheckIn& check_in);
  void pass_on(LocalTime now);
  /// Those to check in with. A relay prefers sources, and an edge spares them if it can.
  [[nodiscard]] std::vector<const Peer*> servers_above(LocalTime now) const;
  [[nodiscard]] Role role() const { return links_.credentials().certificate.role; }

  Links& links_;

  std::map<NodeId, Server> servers_;
  std::uint32_t number_ = 0;
  /// The server that has yet to answer that check-in.
  std::optional<NodeId> asked_;
  LocalTime asked_at_ = kLongAgo;
  LogProgress told_;
  /// A bit for each of the last check-ins, which is set if that one was lost.
  std::uint64_t losses_ = 0;
  /// How far each of the last round trips was above its server's least.
  std::deque<Duration> delays_;

  std::unordered_map<NodeId, RateLimit> limits_;
  std::map<NodeId, PassedCheckIn> unpassed_;
  LocalTime pass_at_ = kLongAgo;

  AttendanceSheet sheet_;
  /// This source's progress that is not yet due, with when it was made. Oldest first.
  std::deque<std::pair<LocalTime, LogProgress>> spreading_;
  /// An edge also speaks for the takers that it carries.
  std::unordered_multimap<NodeId, size_t> rows_of_;
};

}  // namespace lockstep
