#include "app/program/hold_log.h"

#include <fmt/core.h>

namespace lockstep {

void HoldLog::note(EventSink& events, const Frame& frame, bool is_held) {
  if (first_ && (!is_held || frame.epoch != epoch_)) {
    events.report({Severity::kWarning,
                   "held",
                   fmt::format("{} did not get frames {} to {}, since this edge lacked the latest "
                               "decisions",
                               whom_, *first_, last_),
                   {{"epoch", epoch_}, {"first", *first_}, {"last", last_}}});
    first_.reset();
  }
  if (!is_held) return;
  if (!first_) {
    first_ = frame.number;
    events.report({Severity::kWarning,
                   "holding",
                   fmt::format("{} gets no frame until this edge has the latest decisions", whom_),
                   {{"epoch", frame.epoch}, {"first", frame.number}}});
  }
  last_ = frame.number;
  epoch_ = frame.epoch;
}

}  // namespace lockstep
