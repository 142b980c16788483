#include <nlohmann/json.hpp>

#include "lab/check/report.h"

template <class T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& out, const std::optional<T>& value) {
    out = value ? json(*value) : json();
  }
};

template <>
struct nlohmann::adl_serializer<lockstep::lab::TrueTime> {
  static void to_json(json& out, lockstep::lab::TrueTime time) {
    out = time == lockstep::lab::kEndOfTime ? json() : json(lockstep::lab::second_of(time));
  }
};

// The library's own macro also asks for the way back, which a report does not need.
#define LOCKSTEP_TO_JSON(Type, ...)                                                   \
  static void to_json(nlohmann::json& nlohmann_json_j, const Type& nlohmann_json_t) { \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, __VA_ARGS__))          \
  }

namespace lockstep::lab {

LOCKSTEP_TO_JSON(Breach, kind, node, count, when, detail, feed, unavoidable)
LOCKSTEP_TO_JSON(EdgeReport, name, due, missed, undeliverable, most_to_spare_ms, excused,
                 lost_in_cuts, output, received_mbps, received_feeds, spoiled_seconds,
                 median_delay_ms, delay_trend_ms, within_1ms, first_frame_s, parent_changes,
                 gap_causes, lost_in_splits)
LOCKSTEP_TO_JSON(FaultReport, what, begin, missed, missed_at_worst_edge, failovers, clean_failovers,
                 orphans_taken)
LOCKSTEP_TO_JSON(SwitchReport, feed, at, edges, cut_together)
LOCKSTEP_TO_JSON(OutageReport, node, begin, end, lost_contact_ms, stall_ms, recovery_ms)
LOCKSTEP_TO_JSON(LineReport, node, line, begin, end, mbps, offered_in, offered_out,
                 offered_in_busiest_second, dropped, played, decodable)
LOCKSTEP_TO_JSON(DownloadReport, from, to, begin, end, mbps)
LOCKSTEP_TO_JSON(RoleReport, role, nodes, mbps_sent, cpu, mean_cpu, peak_memory_mb)
LOCKSTEP_TO_JSON(MessageRate, messages, kbps)
LOCKSTEP_TO_JSON(MessageReport, senders, datagrams, beside_feed, kinds)
LOCKSTEP_TO_JSON(Usage, bytes_sent, cpu, peak_memory_mb, busiest_thread, busiest_thread_at_peak)
LOCKSTEP_TO_JSON(ProcessReport, node, usage)
LOCKSTEP_TO_JSON(HostFigures, due, missed, missed_at_worst)
LOCKSTEP_TO_JSON(Floor, latency_ms, wire)
LOCKSTEP_TO_JSON(WireAccount, heads, spare, between_servers, from_edges, lost)
LOCKSTEP_TO_JSON(Report, scenario, seed, seconds, latency_ms, feed, feed_mbps, frames, due, missed,
                 missed_at_worst_edge, undeliverable, hosts, not_played, not_played_at_worst_edge,
                 lost_in_cuts, worst_edge, worst_edge_percent, spoiled_seconds, steady_skew_ms,
                 skew_p99_ms, skew_max_ms, least_delay_ms, greatest_delay_ms, delay_trend_ms,
                 within_1ms, first_frame_s, lost_contact_ms, stall_ms, recovery_ms, two_leaders_ms,
                 parent_changes_a_minute, most_parent_changes_a_minute, download_mbps, most_offered,
                 most_offered_in_5s, wire, account, floor, source_feeds, most_received_feeds,
                 clock_traffic, breaches, edges, sites, feeds, faults, switches, outages, lines,
                 downloads, roles, warnings, troubles, extras, lab_fell_behind)

std::string to_json(const Report& report) {
  nlohmann::json json = report;
  json["format"] = 1;
  json["lost_in_splits"] = report.lost_in_splits;
  json["messages"] = report.messages;
  json["processes"] = report.processes;
  json["promises_kept"] = report.promises_kept();
  json["kept_what_could_be"] = report.kept_what_could_be();
  json["missed_per_million"] = report.missed_per_million();
  return json.dump(1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace lockstep::lab
