#pragma once

#include "app/program/hold_log.h"
#include "app/status/snapshot.h"
#include "os/io/outputs.h"

namespace lockstep {

/// Decides which of the takers that one feed's outputs name get each frame.
class TakerGate {
 public:
  explicit TakerGate(EventSink& events) : events_(events) {}

  void set_outputs(const std::vector<StreamUrl>& outputs);
  [[nodiscard]] const TakersRights& rights() const { return rights_; }
  void set_rights(TakersRights rights) { rights_ = std::move(rights); }

  /// The sites that get the frame now, at `shift` from its deadline.
  std::vector<std::string_view> admit(const Frame& frame, LocalTime deadline, Duration shift);
  /// Adds the frames that were held back to what the outputs of those names have missed.
  void add_held(const std::vector<OutputName>& names, std::vector<OutputDeliveries>& all);
  [[nodiscard]] bool has_held() const { return has_held_; }

 private:
  struct Taker {
    StreamUrl url;
    HoldLog log{url.site};
    std::vector<FrameFate> held;
  };

  EventSink& events_;
  TakersRights rights_;
  std::vector<Taker> takers_;
  bool has_held_ = false;
};

}  // namespace lockstep
