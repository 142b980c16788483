#include "lab/field/time_transfer.h"

#include <algorithm>

#include "core/base/codec.h"
#include "lab/real/poller.h"
#include "lab/real/priority.h"

namespace lockstep::lab {
namespace {

constexpr Duration kProbeGap = 200ms;
/// The run is cut into this many parts, and the line goes through the quickest sample of each.
constexpr size_t kParts = 6;

/// The same size both ways.
struct Exchange {
  LocalTime asked{};
  UtcTime heard{};
  UtcTime answered{};

  static auto fields(auto& self) { return std::tie(self.asked, self.heard, self.answered); }
};

void send(UdpSender& sender, const Address& to, const Exchange& exchange) {
  const Bytes bytes = encode(exchange);
  std::ranges::copy(bytes, sender.add(to, bytes.size()).begin());
  sender.flush();
}

std::vector<TimeSample> quickest_of_each_part(const std::vector<TimeSample>& samples) {
  const size_t parts = std::min(kParts, samples.size());
  std::vector<TimeSample> chosen;
  for (size_t part = 0; part < parts; ++part) {
    chosen.push_back(*std::ranges::min_element(
        samples.begin() + samples.size() * part / parts,
        samples.begin() + samples.size() * (part + 1) / parts, {}, &TimeSample::round_trip));
  }
  return chosen;
}

}  // namespace

void serve_time(const UdpSocket& socket, const std::stop_token& stop) {
  raise_priority(kWorldPriority);
  const TrueClock clock = TrueClock::reading(kMeasuredStart);
  UdpReceiver receiver(socket);
  UdpSender sender(socket);
  Poller<UdpReceiver> poller;
  poller.add(socket.descriptor(), receiver);
  while (!stop.stop_requested()) {
    poller.visit_ready(100ms, [&](UdpReceiver& ready) {
      while (const ReceivedDatagram* datagram = ready.next()) {
        const auto probe = decode<Exchange>(datagram->bytes);
        if (!probe || probe->heard != UtcTime{}) continue;
        send(sender, datagram->from,
             {probe->asked, clock.date(clock.at(StampReader()(datagram->stamp))),
              clock.date(clock.now())});
      }
    });
  }
}

TimeProbe::TimeProbe(std::optional<Address> reference) : reference_(reference) {}

std::optional<TimeSample> TimeProbe::sample(Duration span) {
  if (!reference_) {
    std::this_thread::sleep_for(span);
    return TimeSample{local_now(), utc_now()};
  }
  std::optional<TimeSample> best;
  for (const LocalTime end = local_now() + span; local_now() < end;) {
    send(sender_, *reference_, {.asked = local_now()});
    std::this_thread::sleep_for(kProbeGap);
    while (const ReceivedDatagram* datagram = receiver_.next()) {
      const auto reply = decode<Exchange>(datagram->bytes);
      if (!reply || datagram->from != *reference_) continue;
      const Duration round_trip =
          StampReader()(datagram->stamp) - reply->asked - (reply->answered - reply->heard);
      if (!best || round_trip < best->round_trip) {
        best = {reply->asked + (round_trip / 2), reply->heard, round_trip};
      }
    }
  }
  return best;
}

TimeMap::TimeMap(std::vector<TimeSample> samples) : origin_(samples.front()) {
  samples = quickest_of_each_part(samples);
  const auto x_of = [this](const TimeSample& s) { return to_seconds(s.local - origin_.local); };
  const auto y_of = [&](const TimeSample& s) {
    return to_seconds(s.date - origin_.date) - x_of(s);
  };
  double mean_x = 0;
  double mean_y = 0;
  for (const TimeSample& sample : samples) {
    mean_x += x_of(sample) / static_cast<double>(samples.size());
    mean_y += y_of(sample) / static_cast<double>(samples.size());
  }
  double covariance = 0;
  double variance = 0;
  for (const TimeSample& sample : samples) {
    covariance += (x_of(sample) - mean_x) * (y_of(sample) - mean_y);
    variance += (x_of(sample) - mean_x) * (x_of(sample) - mean_x);
  }
  drift_ = variance > 0 ? covariance / variance : 0;
  offset_s_ = mean_y - (drift_ * mean_x);
  for (const TimeSample& sample : samples) {
    const Duration distance = std::chrono::abs(date_at(sample.local) - sample.date);
    error_bound_ = std::max(error_bound_, distance + (sample.round_trip / 2));
  }
}

UtcTime TimeMap::date_at(LocalTime local) const {
  const Duration elapsed = local - origin_.local;
  return origin_.date + elapsed + from_seconds(offset_s_ + (drift_ * to_seconds(elapsed)));
}

}  // namespace lockstep::lab
