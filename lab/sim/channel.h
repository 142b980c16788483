#pragma once

#include "core/egress/channel_numbering.h"
#include "core/egress/receiver.h"
#include "core/host/host.h"

namespace lockstep::lab {

/// An edge's channel with one RTP output, for one run of its program. It does with the product's
/// core what app/program/channel_outputs.h does.
class SimulatedChannel {
 public:
  SimulatedChannel(std::string edge, bool has_twin) : edge_(std::move(edge)), has_twin_(has_twin) {}

  /// In each turn, before the host plays.
  void follow(LocalTime now, Host& host);
  void foresee(const std::string& feed, const Frame& frame) { switcher_.foresee(feed, frame); }
  [[nodiscard]] bool needs_more_of(const std::string& feed) const {
    return switcher_.needs_more_of(feed);
  }
  /// Returns the frame's first RTP number, if the channel gives it out.
  std::optional<std::uint16_t> offer(const std::string& feed, const Frame& frame);

 private:
  std::string edge_;
  bool has_twin_;
  LocalTime now_{};
  Freshness freshness_;
  std::shared_ptr<const Decisions> scheduled_;
  Switcher switcher_;
  ChannelNumbering numbering_;
  Cutter rtp_{Cutter::Settings{.datagrams{.is_rtp = true}}};
};

}  // namespace lockstep::lab
