#include "lab/witness/witness.h"

#include "os/net/os_clock.h"

namespace lockstep::lab {
namespace {

#ifdef __SANITIZE_ADDRESS__
/// The sanitizers' own pauses are no processor's stall, so only the optimised build is timed.
constexpr bool kSanitized = true;
#else
constexpr bool kSanitized = false;
#endif

}  // namespace

Witness::Witness()
    : meter_([this](LocalTime ended, Duration length) {
        const UtcTime to = utc_now() - (local_now() - ended);
        // It began at some moment of the timer's sleep.
        stalls_.push_back({to - length - kIdleTimerPeriod, to});
      }),
      reader_([this](const std::stop_token& stop) {
        for (; !stop.stop_requested(); sleep_until(local_now() + 20ms)) {
          const std::scoped_lock lock(mutex_);
          meter_.pipe().drain();
        }
      }) {}

MissedFrames Witness::judge(std::string_view log, Duration frame_span) {
  if (kSanitized) return judge_gaps(log, frame_span, {{UtcTime{}, utc_now()}});
  const std::scoped_lock lock(mutex_);
  meter_.pipe().drain();
  return judge_gaps(log, frame_span, stalls_);
}

}  // namespace lockstep::lab
