#pragma once

// The facts that an edge's channel goes by. A change that was made while the sources' date was
// ahead has stored a past that is still to come once that date is corrected. It is left out.

#include "core/control/offers.h"

namespace lockstep {

class ChannelFacts {
 public:
  /// `date` is the latest that any of the edge's feeds bears now. Returns null unless they have
  /// changed since the last call.
  std::shared_ptr<const Decisions> follow(const std::shared_ptr<const Decisions>& decisions,
                                          std::string_view edge, std::optional<UtcTime> date);
  /// The next call returns them in any case.
  void ask_again() { followed_.reset(); }

 private:
  std::shared_ptr<const Decisions> followed_;
  UtcTime past_ends_{};
  UtcTime date_{};
  bool is_misdated_ = false;
};

}  // namespace lockstep
