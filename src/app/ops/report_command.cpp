#include "app/ops/report_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <set>

#include "app/config/config.h"
#include "app/keys/key_file.h"
#include "app/ops/as_run_text.h"
#include "app/ops/print.h"
#include "core/base/utc_text.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

struct ReportOptions {
  std::vector<std::string> records;
  std::string from;
  std::string to;
  std::vector<std::string> sites;
  std::vector<std::string> feeds;
  std::string key;
  bool json = false;
  bool gaps = false;
  bool outputs = false;
};

UtcTime time_option(std::string_view option, const std::string& text, UtcTime unstated) {
  if (text.empty()) return unstated;
  if (const auto time = parse_utc(text)) return *time;
  throw std::runtime_error(
      fmt::format("{} \"{}\" is not a UTC time; write it like 2027-06-14T19:00:00Z", option, text));
}

struct Record {
  fs::path folder;
  /// For the entries of a release that did not name their feed.
  std::optional<std::string> feed;
  std::optional<PublicKey> authority;
  /// Otherwise `feed` is taken from the records named beside it.
  bool names_feed = false;
};

Record find_record(const fs::path& path) {
  Record record{path};
  if (!fs::is_directory(path)) {
    const Config config = read_config(path);
    record = {record_folder(config.state_dir), config.credentials.certificate.feed,
              config.credentials.authority};
  } else if (fs::exists(record_folder(path))) {
    record.folder = record_folder(path);
  }
  if (!fs::exists(record.folder)) {
    throw std::runtime_error("no record yet in " + record.folder.string());
  }
  if (!record.feed) record.feed = feed_of_folder(record.folder);
  record.names_feed = record.feed.has_value();
  return record;
}

/// What an unsealed record played, by which its feed can be told from another.
struct Trace {
  std::set<Epoch> epochs;
  std::set<std::int64_t> periods;
};

bool intersect(const auto& one, const auto& other) {
  return std::ranges::any_of(one, [&](const auto& item) { return other.contains(item); });
}

/// The first release wrote no feed's name. But epochs are random, so records that played at the
/// same time and never in the same epoch are of two feeds.
void refuse_mixed_feeds(const std::vector<Record>& records, UtcTime from, UtcTime to) {
  if (records.size() < 2 || std::ranges::all_of(records, &Record::names_feed)) return;
  std::vector<Trace> traces(records.size());
  for (size_t index = 0; index < records.size(); ++index) {
    const Record& record = records[index];
    Trace& trace = traces[index];
    read_entries(record.folder, from, to, {}, [&](const NodeEntry& named, bool /*first_hand*/) {
      if (!named.feed.empty() || named.entry.kind != kPlayedEntry) return;
      trace.epochs.insert(named.entry.epoch);
      trace.periods.insert(named.entry.from.time_since_epoch() / kEntryPeriod);
    });
    for (size_t other = 0; other < index; ++other) {
      if (records[other].feed == record.feed && intersect(trace.periods, traces[other].periods) &&
          !intersect(trace.epochs, traces[other].epochs)) {
        throw std::runtime_error(
            fmt::format("{} and {} are old records of different feeds; report each alone, or name "
                        "the nodes' files",
                        records[other].folder.string(), record.folder.string()));
      }
    }
  }
}

/// A bare folder is taken to belong with the nodes whose files are named beside it, if they agree.
std::vector<Record> find_records(const ReportOptions& options) {
  std::vector<Record> records;
  std::set<std::string> feeds;
  std::set<PublicKey> authorities;
  for (const std::string& path : options.records) {
    const Record& record = records.emplace_back(find_record(path));
    if (record.feed) feeds.insert(*record.feed);
    if (record.authority) authorities.insert(*record.authority);
  }
  for (Record& record : records) {
    if (!record.feed && feeds.size() == 1) record.feed = *feeds.begin();
    if (!record.authority && authorities.size() == 1) record.authority = *authorities.begin();
    if (!options.key.empty()) record.authority = load_credentials(options.key).authority;
  }
  return records;
}

bool is_named(const SiteReport& site, const std::string& name) {
  return site.site == name || std::ranges::count(site.hosts, name, &HostReport::name) > 0;
}

/// With no names it keeps all.
void keep_only(std::vector<SiteReport>& sites, const std::vector<std::string>& names,
               std::string_view what, bool (*matches)(const SiteReport&, const std::string&)) {
  for (const std::string& name : names) {
    if (std::ranges::none_of(sites, [&](const SiteReport& site) { return matches(site, name); })) {
      throw std::runtime_error(
          fmt::format("the record holds no {} named {} for this span", what, name));
    }
  }
  std::erase_if(sites, [&](const SiteReport& site) {
    return !names.empty() &&
           std::ranges::none_of(names, [&](const auto& name) { return matches(site, name); });
  });
}

void show_report(const ReportOptions& options) {
  const UtcTime from = time_option("--from", options.from, UtcTime{});
  const UtcTime to = time_option("--to", options.to, UtcTime{3 * kForever});
  if (from >= to) throw std::runtime_error("--from must be before --to");
  AsRun as_run(from, to);
  Report report;
  const std::vector<Record> records = find_records(options);
  refuse_mixed_feeds(records, from, to);
  for (const Record& record : records) {
    RecordReading reading = read_entries(record.folder, from, to, record.authority,
                                         [&](NodeEntry entry, bool first_hand) {
                                           if (entry.feed.empty())
                                             entry.feed = record.feed.value_or("");
                                           as_run.add(entry, first_hand);
                                         });
    report.record.proof = std::max(report.record.proof, reading.proof);
    std::ranges::move(reading.signers, std::back_inserter(report.record.signers));
    std::ranges::move(reading.remarks, std::back_inserter(report.record.remarks));
  }
  for (const std::string& remark : report.record.remarks) fmt::print(stderr, "{}\n", remark);
  report.sites = as_run.sites(utc_now());
  if (report.sites.empty()) throw std::runtime_error("the record holds no edge for this span");
  keep_only(report.sites, options.feeds, "feed",
            [](const SiteReport& site, const std::string& name) { return site.feed == name; });
  keep_only(report.sites, options.sites, "site or edge", is_named);
  print((options.json      ? report_json
         : options.gaps    ? gaps_csv
         : options.outputs ? outputs_csv
                           : sites_csv)(report));
  if (report.record.proof == Proof::kEdited) {
    throw std::runtime_error("the record has been edited, so this report proves nothing");
  }
}

}  // namespace

void add_report_command(CLI::App& app) {
  const auto span = std::make_shared<ReportOptions>();
  CLI::App* report = app.add_subcommand("report", "Print what each site played and missed, as CSV");
  report->add_option("RECORD", span->records, "Nodes' files or state folders; several are merged")
      ->required();
  report->add_option("--from", span->from, "The first capture time, as 2027-06-14T19:00:00Z");
  report->add_option("--to", span->to, "The capture time at which to stop");
  report->add_option("--site", span->sites, "Only this site, or this edge's; may be repeated")
      ->allow_extra_args(false);
  report->add_option("--feed", span->feeds, "Only this feed; may be repeated")
      ->allow_extra_args(false);
  report->add_option("--key", span->key, "Any node's key file, to check a copied folder's seals");
  CLI::Option* gaps = report->add_flag("--gaps", span->gaps, "A row for each gap");
  report->add_flag("--outputs", span->outputs, "A row for each host and each output")
      ->excludes(gaps);
  report->add_flag("--json", span->json, "Print JSON, with sites, hosts, outputs and gaps");
  report->callback([span] { show_report(*span); });
}

}  // namespace lockstep
