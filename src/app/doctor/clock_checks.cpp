// What the doctor says of the time.

#include "app/doctor/examination.h"

namespace lockstep {

void Examination::check_clock() {
  // Without a feed it has no clock to show.
  const bool has_no_right = facts_.running && facts_.running->state == NodeState::kNoRight;
  if (has_no_right)
    say(kUnknown, "rights",
        "The node has no right to a feed now, so it plays nothing and keeps no clock.");
  const bool has_clock = facts_.running && !has_no_right;
  if (has_clock) check_running_clock(facts_.running->clock);
  const Visit* reference = date_reference();
  if (reference == nullptr) return;
  const Duration ahead = facts_.host_date_offset - *reference->date_offset;
  if (facts_.settings.trusted_clock && abs(ahead) > kOutputWindow + (*reference->round_trip / 2)) {
    say(kRisk, "clock",
        "trusted_clock is set, but this host's date is {} ms from the source's. One of the two "
        "does not follow GNSS or PTP.",
        whole_ms(abs(ahead)));
  }
  if (has_clock) return;
  // Synchronized nodes would agree if every path were even, so their spread shows how uneven.
  Duration spread{};
  for (const Visit* visit : reached_) {
    if (visit->date_offset) {
      spread = std::max(spread, abs(*visit->date_offset - *reference->date_offset));
    }
  }
  const bool uneven = spread > kOutputWindow && *reference->round_trip / 2 > kOutputWindow;
  say(uneven ? kRisk : kFine, "clock",
      "The time as told by other nodes differs by up to {:.1f} ms between paths; by {} it can be "
      "off by {:.1f} ms at the very most.{}",
      to_ms(spread), reference->name(), to_ms(*reference->round_trip / 2),
      uneven ? " These paths are uneven: start the node and run the doctor again." : "");
}

void Examination::check_running_clock(const ClockStatus& clock) {
  if (!clock.locked) {
    return say(role() == Role::kEdge ? kBroken : kRisk, "clock",
               "The node's clock is not locked to the feed's, and an edge outputs nothing until "
               "it is.");
  }
  if (clock.holdover) {
    return say(kRisk, "clock",
               "The node's clock runs on its last solution, as the source sends no new one, and "
               "will drift.");
  }
  const bool fine = clock.estimated_error < kOutputWindow;
  say(fine ? kFine : kRisk, "clock",
      "Locked (links: {}), with an error of about {:.1f} ms and at the very most {:.1f} ms.{}",
      clock.links, to_ms(clock.estimated_error), to_ms(clock.guaranteed_error),
      fine ? "" : " A trusted clock here, or more nodes within reach, would lower it.");
}

}  // namespace lockstep
