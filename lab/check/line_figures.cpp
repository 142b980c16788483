// Figures on lines that are thin or shared. They break no promise, but show whether Lockstep floods
// a line, starves its neighbours, or makes good use of one that is too thin.

#include <algorithm>
#include <cmath>

#include "lab/check/record.h"

namespace lockstep::lab {
namespace {

/// A varying rate is spread evenly in its logarithm.
double mean_mbps(Range mbps) {
  return mbps.low < mbps.high ? (mbps.high - mbps.low) / std::log(mbps.high / mbps.low) : mbps.low;
}

void add_played(const Record& record, const NodeRecord& edge, Measured measured, LineReport& line) {
  const size_t begin = std::max(measured.begin, record.slot_due_from(line.begin));
  const size_t end = std::min(measured.end, record.slot_due_from(line.end));
  if (begin >= end) return;
  double played = 0;
  double decodable = 0;
  bool whole = false;
  for (size_t slot = 0; slot < end; ++slot) {
    whole = edge.has(slot) &&
            (whole || record.slots[slot].by_encoder[edge.outputs[slot].encoder].keyframe);
    played += slot >= begin && edge.has(slot) ? 1 : 0;
    decodable += slot >= begin && whole ? 1 : 0;
  }
  line.played = played / static_cast<double>(end - begin);
  line.decodable = decodable / static_cast<double>(end - begin);
}

LineReport line_report(const Fault& fault, const ThrottleLoad& load, TrueTime begin, TrueTime end) {
  const double mbps = mean_mbps(fault.limit.mbps);
  const auto over_rate = [mbps](std::uint64_t bytes, Duration span) {
    return mbps_of(bytes, to_seconds(span)) / mbps;
  };
  const std::uint64_t bytes = std::max<std::uint64_t>(load.in.bytes + load.out.bytes, 1);
  return {.node = fault.node,
          .line = load.line,
          .begin = begin,
          .end = end,
          .mbps = mbps,
          .offered_in = over_rate(load.in.bytes, end - begin),
          .offered_out = over_rate(load.out.bytes, end - begin),
          .offered_in_busiest_second = over_rate(load.in.busiest_second_bytes, 1s),
          .dropped = static_cast<double>(load.in.dropped_bytes + load.out.dropped_bytes) /
                     static_cast<double>(bytes)};
}

}  // namespace

void add_line_figures(const Record& record, Measured measured, Report& report) {
  if (report.seconds == 0) return;
  const World& world = *record.world;
  for (const Fault& fault : record.faults) {
    const TrueTime begin = std::max(fault.begin, kMeasuredStart);
    const TrueTime end = std::min(fault.end, at_second(report.seconds));
    if (begin >= end) continue;
    const NodeRecord& node = record.nodes[fault.target];
    for (const ThrottleLoad& load : node.port.throttles) {
      if (load.fault_id != fault.id) continue;
      LineReport& line = report.lines.emplace_back(line_report(fault, load, begin, end));
      if (fault.target >= world.first_edge()) add_played(record, node, measured, line);
      report.most_offered = std::max(report.most_offered.value_or(0), line.offered_in);
    }
    if (const auto bytes = record.downloads.find(fault.id); bytes != record.downloads.end()) {
      const double mbps = mbps_of(bytes->second, to_seconds(end - begin));
      DownloadReport& flow = report.downloads.emplace_back(DownloadReport{
          fault.peer.empty() ? "a server" : fault.peer, fault.node, begin, end, mbps});
      if (fault.upload) std::swap(flow.from, flow.to);
      report.download_mbps = report.download_mbps.value_or(0) + mbps;
    }
  }
}

}  // namespace lockstep::lab
