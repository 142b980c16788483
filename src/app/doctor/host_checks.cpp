// What the doctor says of the machine that it runs on.

#include "app/doctor/examination.h"

namespace lockstep {

void Examination::check_key() {
  UtcTime today = facts_.host_date;
  if (const Visit* reference = date_reference()) {
    today += *reference->date_offset - facts_.host_date_offset;
  }
  const Duration left = facts_.certificate.expires - today;
  const std::string date = date_text(facts_.certificate.expires);
  if (left > 24h * 30) return say(kFine, "key", "It lasts until {}.", date);
  say(left > 0ns ? kRisk : kBroken, "key",
      "It {} {}. Renew it with `lockstep keys admit --replace`, then `lockstep reload`.",
      left > 0ns ? "expires" : "expired", date);
}

void Examination::check_buffers() {
  // A keyframe, or a quarter second's catching up, must fit while the node is busy elsewhere.
  const double needed = std::max(feed_bps_ / 8 / 4, role() == Role::kEdge ? 0.0 : 2e6);
  constexpr std::string_view kCure =
      "Run: sysctl -w net.core.rmem_max=8388608 net.core.wmem_max=8388608";
  const int granted = facts_.socket_buffer_bytes;
  const int plain = facts_.plain_socket_buffer_bytes.value_or(granted);
  if (granted < needed) {
    say(kRisk, "buffers",
        "Sockets get only {} kB, so a keyframe or a failover can overflow them. {}", granted / 1000,
        kCure);
  } else if (plain < needed) {
    say(kUnknown, "buffers",
        "Sockets get {} kB as root, but a node that runs as another user gets only {} kB, which a "
        "keyframe or a failover can overflow. {}",
        granted / 1000, plain / 1000, kCure);
  } else {
    say(kFine, "buffers", "Sockets get {} kB.", granted / 1000);
  }
}

// It breaks no promise, since a relay measures its own room.
void Examination::check_cards() {
  for (const std::string& card : facts_.cards_that_do_not_segment) {
    say(kFine, "card",
        "{0} does not segment UDP, so a core serves about half as many children through it. If "
        "the card can, run: ethtool -K {0} tx-udp-segmentation on",
        card);
  }
}

void Examination::check_timer() {
  const TimerDelay& timer = facts_.timer;
  const std::string measured = fmt::format(
      "Timers fire {:.2f} ms late as a rule and {:.1f} ms at worst, at {} priority.",
      to_ms(timer.typical), to_ms(timer.worst), timer.realtime ? "real-time" : "normal");
  // Only an edge has a window to hit; the others have the whole latency to work with.
  const Duration limit = role() == Role::kEdge ? kOutputWindow : 10 * kOutputWindow;
  if (timer.worst < limit / 2) return say(kFine, "timer", "{}", measured);
  say(timer.worst < limit ? kRisk : kBroken, "timer", "{} Past {} ms, frames are skipped. {}",
      measured, whole_ms(limit),
      timer.realtime ? "Use a less busy host, or one with dedicated cores."
                     : "Allow real-time priority (LimitRTPRIO=20), or use a less busy host.");
}

}  // namespace lockstep
