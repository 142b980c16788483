// The outputs of an edge that name a site are a host of that site (core/base/taker_name.h). Each
// such taker has a Telemetry of its own, which sees the edge's frames and gaps but only those
// outputs. So the sources, the wall and the report treat it as any edge. Like an edge it runs only
// while it has a right to the feed.
#pragma once

#include "app/status/collector_thread.h"
#include "core/telemetry/telemetry.h"

namespace lockstep {

/// Those of one feed at one edge. Attach it in the place of the edge's own Telemetry, to which it
/// passes everything on.
class Takers final : public NodeService {
 public:
  /// `set_rights` may be empty if no output names a site.
  Takers(Router& router, Telemetry& edge, CollectorThread& collector, Leftovers& leftovers,
         std::function<void(TakersRights)> set_rights);
  ~Takers() override;
  Takers(const Takers&) = delete;
  Takers& operator=(const Takers&) = delete;

  /// Keeps the takers' deliveries for the next tick, and returns the edge's own.
  std::vector<OutputDeliveries> share_out(std::vector<OutputDeliveries> outputs);

  void handle_from_node(LocalTime now, const Sender& sender, ByteView message) override;
  void handle_from_source(LocalTime now, ByteView message) override;
  void observe(const Event& event) override;
  void observe_frame(const Frame& frame) override;
  void observe_late_frame(const Frame& frame) override;
  void tick(LocalTime now) override;
  void stop(LocalTime now, Farewell farewell);
  // As in Telemetry, for the edge and each taker.
  void leave(LocalTime now);
  void follow_outputs(LocalTime now, std::vector<OutputDeliveries> outputs);
  [[nodiscard]] bool awaits_outputs() const;
  void close(LocalTime now);
  /// After stop(): those of the edge, and of each taker.
  [[nodiscard]] std::vector<LateEntries> leftovers() const;
  /// Where those begin, at any time.
  void add_undelivered(std::vector<Undelivered>& all) const;

 private:
  class Taker;

  [[nodiscard]] bool has_right(const std::string& site, const Frame& frame) const;

  Router& router_;
  Telemetry& edge_;
  CollectorThread& collector_;
  Leftovers& leftovers_;
  std::function<void(TakersRights)> set_rights_;
  // By site.
  std::map<std::string, std::vector<OutputDeliveries>> outputs_;
  TakersRights rights_;
  std::map<std::string, std::unique_ptr<Taker>> running_;
  /// The frames that the edge has played since share_out().
  std::vector<FrameFate> on_offer_;
  /// The one that the edge is in, for a taker whose right begins meanwhile.
  std::optional<Event> stall_;
};

}  // namespace lockstep
