#include "app/record/report_request.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "app/config/config.h"
#include "app/keys/key_file.h"
#include "app/record/as_run_file.h"
#include "app/record/recorded_match.h"
#include "app/record/report_rows.h"
#include "app/record/retention.h"
#include "app/record/stored_match.h"
#include "core/base/utc_text.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

UtcTime time_option(std::string_view option, const std::string& text, UtcTime unstated) {
  if (text.empty()) return unstated;
  if (const auto time = parse_utc(text)) return *time;
  throw std::runtime_error(
      fmt::format("{} \"{}\" is not a UTC time; write it like 2027-06-14T19:00:00Z", option, text));
}

/// Where one node keeps its as-run record.
struct Folder {
  fs::path path;
  /// For the entries of a release that did not name their feed.
  std::optional<std::string> feed;
  Trust trust;
  /// Otherwise `feed` is taken from the records named beside it.
  bool names_feed = false;
};

Folder find_folder(const fs::path& path) {
  Folder folder{path};
  if (!fs::is_directory(path)) {
    const Config config = read_config(path);
    const Credentials& own = config.credentials;
    folder = {
        as_run_folder(config.state_dir), own.certificate.feed, {{own.authority}, own.certificate}};
  } else if (fs::exists(as_run_folder(path))) {
    folder.path = as_run_folder(path);
  } else {
    folder.trust.is_copy = fs::canonical(path).filename() != as_run_folder({});
  }
  if (!fs::exists(folder.path)) {
    throw std::runtime_error("no record yet in " + folder.path.string());
  }
  if (!folder.feed) folder.feed = feed_of_folder(folder.path);
  folder.names_feed = folder.feed.has_value();
  return folder;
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
void refuse_mixed_feeds(const std::vector<Folder>& folders, UtcTime from, UtcTime to) {
  if (folders.size() < 2 || std::ranges::all_of(folders, &Folder::names_feed)) return;
  std::vector<Trace> traces(folders.size());
  for (size_t index = 0; index < folders.size(); ++index) {
    const Folder& folder = folders[index];
    Trace& trace = traces[index];
    read_entries(folder.path, from, to, {}, [&](const NodeEntry& named, bool /*first_hand*/) {
      if (!named.feed.empty() || named.entry.kind != kPlayedEntry) return;
      trace.epochs.insert(named.entry.epoch);
      trace.periods.insert(named.entry.from.time_since_epoch() / kEntryPeriod);
    });
    for (size_t other = 0; other < index; ++other) {
      if (folders[other].feed == folder.feed && intersect(trace.periods, traces[other].periods) &&
          !intersect(trace.epochs, traces[other].epochs)) {
        throw std::runtime_error(
            fmt::format("{} and {} are old records of different feeds; report each alone, or name "
                        "the nodes' files",
                        folders[other].path.string(), folder.path.string()));
      }
    }
  }
}

/// One node's revocations count in every folder.
std::map<std::string, UtcTime> revocations_beside(const std::vector<Folder>& folders) {
  std::map<std::string, UtcTime> revoked;
  for (const Folder& folder : folders) {
    try {
      for (const auto& [name, until] : stored_revocations(folder.path / "..")) {
        revoked[name] = std::max(revoked[name], until);
      }
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "Seals are not checked against these revocations: {}\n", error.what());
    }
  }
  return revoked;
}

/// A bare folder is taken to belong with the nodes whose files are named beside it, if they agree.
std::vector<Folder> find_folders(const ReportRequest& options) {
  std::vector<Folder> folders;
  std::set<std::string> feeds;
  std::set<PublicKey> authorities;
  for (const std::string& path : options.paths) {
    const Folder& folder = folders.emplace_back(find_folder(path));
    if (folder.feed) feeds.insert(*folder.feed);
    authorities.insert(folder.trust.authorities.begin(), folder.trust.authorities.end());
  }
  const std::map<std::string, UtcTime> revoked = revocations_beside(folders);
  for (Folder& folder : folders) {
    if (!folder.feed && feeds.size() == 1) folder.feed = *feeds.begin();
    Trust& trust = folder.trust;
    if (!trust.node && authorities.size() == 1) trust.authorities = authorities;
    for (const std::string& key : options.keys) {
      trust.authorities.insert(load_as_admitted(key).authority);
    }
    trust.revoked = revoked;
  }
  return folders;
}

bool is_named(const SiteReport& site, const std::string& name) {
  return site.site == name || std::ranges::count(site.hosts, name, &HostReport::name) > 0;
}

/// An option that chooses rows. With no names it keeps all.
struct Choice {
  std::span<const std::string> names;
  std::string_view what;
  bool (*matches)(const SiteReport&, const std::string&);
};

std::array<Choice, 3> choices_in(const ReportRequest& options) {
  return {{{options.feeds, "feed",
            [](const SiteReport& site, const std::string& name) { return site.feed == name; }},
           {options.sites, "site or edge", is_named},
           {{&options.for_site, options.for_site.empty() ? 0U : 1U},
            "site",
            [](const SiteReport& site, const std::string& name) { return site.site == name; }}}};
}

bool is_chosen(const SiteReport& site, std::span<const Choice> choices) {
  return std::ranges::all_of(choices, [&](const Choice& choice) {
    return choice.names.empty() || std::ranges::any_of(choice.names, [&](const auto& name) {
             return choice.matches(site, name);
           });
  });
}

/// Throws unless each name that an option gives has a row, among those that earlier options leave.
void require_sites(std::ranges::range auto&& sites, const ReportRequest& options) {
  if (std::ranges::empty(sites)) throw NothingOnRecord("the record holds no edge for this span");
  const std::array<Choice, 3> choices = choices_in(options);
  for (const Choice& choice : choices) {
    for (const std::string& name : choice.names) {
      const auto has_name = [&](const SiteReport& site) {
        return choice.matches(site, name) && is_chosen(site, {choices.data(), &choice});
      };
      if (std::ranges::none_of(sites, has_name))
        throw NothingOnRecord(
            fmt::format("the record holds no {} named {} for this span", choice.what, name));
    }
  }
}

/// If the plan has the match that is asked for, only the record of its days is searched.
std::map<std::string, KnownMatch> matches_in(const ReportRequest& options,
                                             const std::vector<Folder>& folders) {
  std::vector<fs::path> paths;
  std::vector<fs::path> state_dirs;
  for (const Folder& folder : folders) state_dirs.push_back(paths.emplace_back(folder.path) / "..");
  const StoredMatches planned = stored_matches(state_dirs);
  const auto asked = std::ranges::find(planned.matches, options.match, &Rights::Match::name);
  const Span days =
      asked == planned.matches.end() ? kAllTime : Span{asked->period.from, asked->period.until};
  return known_matches(planned, recorded_matches(paths, days));
}

std::optional<KnownMatch> match_option(const ReportRequest& options,
                                       const std::vector<Folder>& folders) {
  if (options.match.empty()) return std::nullopt;
  const std::map<std::string, KnownMatch> matches = matches_in(options, folders);
  if (!matches.contains(options.match)) {
    throw std::runtime_error(fmt::format(
        "the record, with its stored plan, has no match named {}; it has {}", options.match,
        matches.empty() ? "none" : fmt::to_string(fmt::join(std::views::keys(matches), ", "))));
  }
  for (const auto& [title, match] : matches) {
    if (match.name == options.match && title != match.name)
      fmt::print(stderr, "Another part of this match has its own report: --match {}\n", title);
  }
  return matches.at(options.match);
}

AsRunReading read_folders(const std::vector<Folder>& folders, const Span& span,
                          const EntryVisitor& visit) {
  AsRunReading all;
  for (const Folder& folder : folders) {
    AsRunReading reading = read_entries(folder.path, span.from, span.to, folder.trust,
                                        [&](NodeEntry entry, bool first_hand) {
                                          if (entry.feed.empty())
                                            entry.feed = folder.feed.value_or("");
                                          visit(std::move(entry), first_hand);
                                        });
    all.proof = std::max(all.proof, reading.proof);
    all.is_cut_short = all.is_cut_short || reading.is_cut_short;
    all.deleted_until = std::max(all.deleted_until, reading.deleted_until);
    std::ranges::move(reading.signers, std::back_inserter(all.signers));
    std::ranges::move(reading.remarks, std::back_inserter(all.remarks));
  }
  for (const std::string& remark : all.remarks) fmt::print(stderr, "{}\n", remark);
  return all;
}

Report make_report(const ReportRequest& options, const std::vector<Folder>& folders,
                   const std::optional<KnownMatch>& match) {
  const UtcTime from = time_option(
      "--from", options.from, match ? std::max(match->period.from, match->counts_from) : UtcTime{});
  const UtcTime to =
      time_option("--to", options.to, match ? match->period.until : UtcTime{3 * kForever});
  if (from >= to) throw std::runtime_error("--from must be before --to");
  ReportRows rows({from, to}, match, utc_now());
  Report report{.span{from, to}};
  refuse_mixed_feeds(folders, from, to);
  report.record = read_folders(folders, {from, to}, [&](const NodeEntry& entry, bool first_hand) {
    rows.add(entry, first_hand);
  });
  if (report.record.is_cut_short) rows.note_cut_short();
  report.sites = rows.sites();
  report.is_over = rows.is_all_recorded();
  // No source takes an entry by a revoked key.
  const std::map<std::string, UtcTime>& revoked = folders.front().trust.revoked;
  for (SiteReport& site : report.sites) {
    std::erase_if(site.awaited, [&](const std::string& node) {
      const auto until = revoked.find(std::string(key_name(node)));
      return until != revoked.end() && until->second > from;
    });
  }
  if (match) report.match_length = to - from;
  if (report.sites.empty() && options.all_matches)
    fmt::print(stderr, "The record holds no edge for the match {}.\n", match.value().title);
  if (!options.all_matches) require_sites(report.sites, options);
  std::erase_if(report.sites,
                [&](const SiteReport& site) { return !is_chosen(site, choices_in(options)); });
  std::vector<std::string> remarks = rows.remarks(report.sites);
  if (!report.record.deleted_until.empty()) {
    remarks.push_back(fmt::format(
        "keep_records has deleted a record up to the end of {}, so that time may not be counted.",
        report.record.deleted_until));
  }
  // The sealers and the remarks on files may name other sites.
  if (!options.for_site.empty()) report.record = {report.record.proof};
  if (options.all_matches) report.match = match.value().title;
  for (std::string& remark : remarks) {
    fmt::print(stderr, "{}{}{}\n", report.match, options.all_matches ? ": " : "", remark);
    report.record.remarks.push_back(std::move(remark));
  }
  return report;
}

/// Both have rows for the time that they share, so a sum over all matches counts it twice.
void remark_on_overlap(Report& report, const KnownMatch& match, const KnownMatch& other) {
  const auto time_on = [](const KnownMatch& one, const std::string& feed) {
    return Spans(Span{std::max(one.period.from, one.counts_from), one.end_on(feed)});
  };
  std::set<std::string> feeds;
  for (const SiteReport& site : report.sites) feeds.insert(site.feed);
  for (const std::string& feed : feeds) {
    for (const Span& span : (time_on(match, feed) & time_on(other, feed)).longer_than(kSliver)) {
      report.shares_time = true;
      const std::string& remark = report.record.remarks.emplace_back(
          fmt::format("{}: from {} to {} is in the report of {} too; do not add the two", feed,
                      utc_text(span.from), utc_text(span.to), other.title));
      fmt::print(stderr, "{}: {}\n", report.match, remark);
    }
  }
}

/// Nothing tells any more which matches those days had, or who had bought them.
std::string remark_on_deleted_matches(const std::vector<Folder>& folders) {
  std::string day;
  for (const Folder& folder : folders)
    day = std::max(day, last_removed_day_with_backups(folder.path));
  if (day.empty()) return {};
  return fmt::format(
      "keep_records has deleted a record up to the end of {}, so matches until then may be left "
      "out.",
      day);
}

/// Of each match that has begun, in order of kick-off.
std::vector<Report> reports_of_matches(const ReportRequest& options,
                                       const std::vector<Folder>& folders) {
  std::multimap<UtcTime, KnownMatch> begun;
  for (const auto& [name, match] : matches_in(options, folders)) {
    if (match.is_renamed) continue;
    const bool is_on_record = !match.recorded_feeds.empty();
    if ((is_on_record || match.period.from <= utc_now()) && match.period.from < match.period.until)
      begun.emplace(match.period.from, match);
  }
  if (begun.empty())
    throw NothingOnRecord("the record, with its stored plan, has no match that has begun");
  const std::string remark = remark_on_deleted_matches(folders);
  if (!remark.empty()) fmt::print(stderr, "{}\n", remark);
  std::vector<Report> reports;
  for (const auto& [from, match] : begun) {
    Report report = make_report(options, folders, match);
    report.remark_on_all = remark;
    for (const KnownMatch& other : std::views::values(begun)) {
      if (other.title != match.title) remark_on_overlap(report, match, other);
    }
    if (!report.sites.empty() || report.record.proof == Proof::kEdited)
      reports.push_back(std::move(report));
  }
  require_sites(reports | std::views::transform(&Report::sites) | std::views::join, options);
  return reports;
}

}  // namespace

std::vector<Report> make_reports(const ReportRequest& options) {
  const std::vector<Folder> folders = find_folders(options);
  if (options.all_matches) return reports_of_matches(options, folders);
  return {make_report(options, folders, match_option(options, folders))};
}

}  // namespace lockstep
