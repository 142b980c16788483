#include "lab/sim/channel.h"

#include "core/control/switches.h"
#include "core/ts/packet.h"
#include "lab/world/scenario.h"

namespace lockstep::lab {

void SimulatedChannel::follow(LocalTime now, Host& host) {
  now_ = now;
  freshness_ = host.control().freshness(now);
  if (scheduled_ == host.control().decisions()) return;
  scheduled_ = host.control().decisions();
  switcher_.set_schedule(
      schedule_of(*scheduled_, edge_, host.listed_feeds(), std::string(kMainFeed)));
}

std::optional<std::uint16_t> SimulatedChannel::offer(const std::string& feed, const Frame& frame) {
  if (!freshness_.covers(frame, now_)) return std::nullopt;
  const Switcher::Choice choice = switcher_.choose(feed, frame);
  if (!choice.passes()) return std::nullopt;
  const auto numbered = numbering_.renumber(frame, switcher_.turn(), choice, {has_twin_});
  if (!numbered) return std::nullopt;
  const io::RtpHeader header = rtp_.headers(*numbered).at(0);
  return ts::big_endian(ByteView(header).subspan(2, 2));
}

}  // namespace lockstep::lab
