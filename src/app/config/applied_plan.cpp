#include "app/config/applied_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/config/contested_ports.h"
#include "app/config/document.h"
#include "app/config/held_settings.h"
#include "app/config/local_file.h"
#include "app/config/secrets.h"
#include "app/keys/files.h"
#include "app/keys/own_secret.h"
#include "core/crypto/public_half.h"
#include "core/log/format.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

struct PathUse {
  /// Empty for standard input or output.
  fs::path path;
  bool is_written = false;

  bool operator==(const PathUse&) const = default;
};

bool has_path(const StreamUrl& url) {
  return url.transport == Transport::kFile || url.transport == Transport::kStandardStream;
}

std::vector<PathUse> paths_used(const Config& config) {
  std::vector<PathUse> uses;
  std::vector<FeedConfig> feeds = config.feeds;
  FeedConfig& channel = feeds.emplace_back();
  channel.outputs = config.channel.outputs;
  channel.has_local_outputs = config.channel.is_local;
  for (const FeedConfig& feed : feeds) {
    if (!feed.slate.empty()) uses.push_back({feed.slate});
    if (feed.has_local_outputs) continue;
    for (const auto* urls : {&feed.inputs, &feed.outputs}) {
      for (const StreamUrl& url : *urls) {
        if (has_path(url)) uses.push_back({url.path, urls == &feed.outputs});
      }
    }
  }
  return uses;
}

/// Follows links and "..", as far as the disks answer. A share that gives errors is taken like one
/// that is not mounted, since it is no fault of the plan and must cost only its own outputs.
fs::path resolved(const fs::path& path) {
  fs::path rest;
  for (fs::path head = path; head.has_relative_path(); head = head.parent_path()) {
    std::error_code error;
    const fs::path found = fs::weakly_canonical(head, error);
    if (!error) return rest.empty() ? found : (found / rest).lexically_normal();
    rest = rest.empty() ? head.filename() : head.filename() / rest;
  }
  return path.lexically_normal();
}

bool is_within(const fs::path& path, const fs::path& folder) {
  const fs::path way = resolved(path).lexically_relative(resolved(folder));
  return !way.empty() && *way.begin() != "..";
}

/// What a node keeps in its state folder. A draft of one has an ending too.
constexpr std::array<std::string_view, 10> kStateNames{
    "applied",   "as-run", "clocks",    "control.sock", "controls",
    "decisions", "memory", "receivers", "senders",      "votes"};

/// Even in an allowed folder, the host's key, file and state are not the plan's to serve or spoil.
/// Under the package only the state folder can be written, so the own file may open the rest of it,
/// by naming it or a folder in it.
bool is_nodes_own(const fs::path& path, const Config& own) {
  const auto is_at_stake = [&](const fs::path& kept) {
    return is_within(path, kept) || is_within(kept, path);
  };
  if (is_at_stake(own.key_file) || is_at_stake(secret_file_beside(own.key_file)) ||
      is_at_stake(own.file) || is_at_stake(local_file_beside(own.file)))
    return true;
  const auto opens_it = [&](const fs::path& folder) {
    return is_within(folder, own.state_dir) && is_within(path, folder);
  };
  if (std::ranges::none_of(own.allow_paths, opens_it)) return is_at_stake(own.state_dir);
  const fs::path without_ending = resolved(path).replace_extension();
  return std::ranges::any_of(kStateNames, [&](std::string_view name) {
    return is_at_stake(own.state_dir / name) || is_within(without_ending, own.state_dir / name);
  });
}

constexpr std::string_view kNotAllowed = "its own file does not allow";

/// Empty if the own file allows it.
std::string objection_to(const PathUse& use, const Config& own) {
  if (std::ranges::count(paths_used(own), use) > 0) return {};
  const auto holds_it = [&](const fs::path& folder) { return is_within(use.path, folder); };
  if (use.path.empty() || std::ranges::none_of(own.allow_paths, holds_it)) {
    return fmt::format("{} {}; see allow_paths", kNotAllowed,
                       use.path.empty() ? "standard input or output" : use.path.string());
  }
  if (!is_nodes_own(use.path, own)) return {};
  return fmt::format("{} {}, among the node's own files", kNotAllowed, use.path.string());
}

/// Returns the first objection. A feed that has lost its last input is left out whole. So is one
/// that has lost its slate, since the match would air under `slate on`.
std::string leave_out_forbidden(Config& planned, const Config& own) {
  std::string first;
  const auto is_forbidden = [&](const PathUse& use) {
    const std::string why = objection_to(use, own);
    if (first.empty()) first = why;
    return !why.empty();
  };
  const auto sift = [&](std::vector<StreamUrl>& urls, bool is_written) {
    return std::erase_if(urls, [&](const StreamUrl& url) {
      return has_path(url) && is_forbidden({url.path, is_written});
    });
  };
  for (FeedConfig& feed : std::exchange(planned.feeds, {})) {
    if (!feed.slate.empty() && is_forbidden({feed.slate})) continue;
    if (!feed.has_local_outputs) {
      if (sift(feed.inputs, false) > 0 && feed.inputs.empty()) continue;
      sift(feed.outputs, true);
    }
    planned.feeds.push_back(std::move(feed));
  }
  if (!planned.channel.is_local) sift(planned.channel.outputs, true);
  planned.has_left_some_out |= !first.empty();
  return first;
}

Digest meaning_over(const Config& own, const std::optional<std::string>& settings) {
  return settings ? meaning_of(*settings) : own.settings;
}

std::string no_key_for(const std::string& feed) {
  return fmt::format("this source's key may not publish the feed {}; give it its new folder", feed);
}

Credentials renewed(const Config& config, const HostPart& part) {
  const Credentials& own = config.credentials;
  const Certificate& fresh = part.certificate;
  const bool is_for_next =
      config.next_secret && PublicHalf::of(*config.next_secret) == PublicHalf::of(fresh);
  const auto is_genuine = [&](const Certificate& one) { return one.is_signed_by(own.authority); };
  if ((fresh.link_key != own.certificate.link_key && !is_for_next) ||
      fresh.name != own.certificate.name || fresh.role != own.certificate.role ||
      fresh.issued <= own.certificate.issued || !is_genuine(fresh) ||
      !std::ranges::all_of(part.feeds, is_genuine)) {
    return own;
  }
  return {own.authority, fresh, is_for_next ? *config.next_secret : own.secret, part.feeds,
          own.sources_secret};
}

Config combine_keeping_ports(const Config& own, const AppliedPlan& applied,
                             const std::string& local_text, std::string& forbidden) {
  const HostPart& part = applied.part;
  const Credentials key = renewed(own, part);
  const Config opened = own.has_sealed_feeds ? read_config(own.file, applied.granted) : own;
  Config config = opened;
  if (part.settings && meaning_of(*part.settings) != own.settings) {
    Document document(own.file.parent_path() / "its part", "key = 'its key'\n" + *part.settings);
    config = read_config_for(key, document, applied.granted, ContestedPorts::kKept);
    document.throw_complaints();
    config.file = own.file;
    config.key_file = own.key_file;
    config.state_dir = own.state_dir;
    config.servers = own.servers;
    config.allowed_remote = own.allowed_remote;
    config.rights = own.rights;
    config.revocations = own.revocations;
  }
  config.credentials = key;
  lay_local_text_over(config, local_text,
                      {.may_add_feeds = own.planned_at == UtcTime{} && !part.settings,
                       .is_new = local_text != applied.local_text,
                       .has_fallback = applied.local_text && local_text != applied.local_text});
  forbidden = leave_out_forbidden(config, opened);
  for (const FeedConfig& feed : config.feeds) {
    if (!key.for_feed(feed.settings.name)) {
      throw std::runtime_error(no_key_for(feed.settings.name));
    }
  }
  return config;
}

Config combine(const Config& own, const AppliedPlan& applied, const std::string& local_text,
               std::string& forbidden) {
  Config config = combine_keeping_ports(own, applied, local_text, forbidden);
  if (std::string why = leave_out_contested(config); forbidden.empty()) forbidden = std::move(why);
  return config;
}

/// The fixed layout holds no text of over 64 KiB, so anything longer has the log's encoding, after
/// this mark. Nothing in the fixed layout begins with it.
constexpr std::int64_t kLongForm = INT64_MAX;

Bytes in_either_form(const auto& value) {
  Bytes fixed = encode(value);
  return fixed.size() <= UINT16_MAX ? fixed : pack(kLongForm, value);
}

std::optional<AppliedPlan> applied_plan_from(Bytes stored) {
  if (Reader reader(stored); reader.take<std::int64_t>() == kLongForm)
    return unpack<AppliedPlan>(reader.rest());
  AppliedPlan applied;
  // An older release's file ends before the last fields.
  const Bytes padding =
      encode(applied.given_up_join, applied.granted, applied.local_text, applied.records_kept);
  Writer(stored).raw(padding);
  Reader reader(stored);
  reader.get(applied);
  // 0.3.0 stored all of a long local.toml, but only 16 bits of its length.
  if (const size_t left = reader.rest().size(); applied.local_text && left > UINT16_MAX) {
    const ByteView rest =
        ByteView(stored).last(left + encode(std::exchange(applied.records_kept, {})).size());
    *applied.local_text += text_of(rest.first(rest.size() - padding.size()));
  }
  return reader.ok() ? std::optional(applied) : std::nullopt;
}

}  // namespace

Bytes HostPart::bytes() const { return in_either_form(*this); }

std::optional<HostPart> HostPart::from_bytes(ByteView bytes) {
  Reader reader(bytes);
  return reader.take<std::int64_t>() == kLongForm ? unpack<HostPart>(reader.rest())
                                                  : decode<HostPart>(bytes);
}

Bytes AppliedPlan::bytes() const { return in_either_form(*this); }

AppliedPlan AppliedPlan::stored_in(const fs::path& state_dir) {
  const fs::path file = file_in(state_dir);
  try {
    return applied_plan_from(read_wrapped(file, FileKind::kApplied))
        .value_or(AppliedPlan{.load_failure = file.string() + " is damaged"});
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::no_such_file_or_directory ||
        error.code() == std::errc::not_a_directory)
      return {};
    return {.load_failure = error.what(), .is_unread = true};
  } catch (const std::runtime_error& error) {
    return {.load_failure = error.what()};
  }
}

AppliedPlan AppliedPlan::load(const Config& own) {
  AppliedPlan applied = stored_in(own.state_dir);
  applied.review(own);
  return applied;
}

void AppliedPlan::review(const Config& own) {
  // `allow_paths` is no part of the digest, and may have changed. So that part is news again.
  if (failure.starts_with(kNotAllowed)) {
    failure.clear();
    version -= 1ns;
  }
  const Duration kept = own.keep_records.value_or(kForever);
  if (std::exchange(records_kept.in_own_file, kept) != kept ||
      own.planned_at > records_kept.version)
    records_kept.planned = {};
  const Digest digest = digest_of(encode(own.planned_at, own.settings));
  if (std::exchange(own_file, digest) == digest) return;
  const bool is_older = own.planned_at < version;
  is_just_set_aside = is_older && meaning_over(own, part.settings) != own.settings;
  // A file that says the same as a later part is no edit, and must not look like one to `apply`.
  if (!is_older || is_just_set_aside) part.settings.reset();
  owners_settings.reset();
  fallback.reset();
  failure.clear();
  given_up_join.clear();
}

void AppliedPlan::take(HostPart fresh) {
  if (!fallback) {
    fallback = part;
    may_cut_off = false;
  }
  given_up_join.clear();
  if (!signer_issued) owners_settings = fresh.settings;
  // A plan that crossed with another may not know of a renewal, and a running host cannot undo one.
  if (fresh.certificate.issued < part.certificate.issued) {
    part.settings = std::move(fresh.settings);
  } else {
    part = std::move(fresh);
  }
}

void AppliedPlan::note_records_kept(const Config& config) {
  if (!part.settings) return;
  records_kept.planned = config.keep_records.value_or(kForever);
  records_kept.version = version;
}

std::optional<std::string> AppliedPlan::reloaded_fallback(const Config& own) const {
  if (!fallback || !part.settings) return std::nullopt;
  try {
    AppliedPlan mixed = *this;
    mixed.part.settings = settings_until_restart(
        fallback->settings ? *fallback->settings : read_text(own.file), *part.settings);
    std::ignore = mixed.allowed_config_over(own);
    return mixed.part.settings;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void AppliedPlan::go_back(std::string why) {
  // A renewed key is given up only if the host cannot run with it either.
  if (fallback) {
    part.settings = std::exchange(fallback, std::nullopt)->settings;
  } else {
    part = {};
  }
  failure = std::move(why);
}

void AppliedPlan::drop_part(const Config& own) {
  const bool is_change = meaning_over(own, part.settings) != meaning_over(own, owners_settings);
  failure = is_change ? fmt::format("the key of {}, who applied it, is revoked", signed_by) : "";
  return_to_owners_settings();
  version = {};
  signer_issued.reset();
}

void AppliedPlan::return_to_owners_settings() {
  const std::optional<std::string> started = fallback ? fallback->settings : part.settings;
  part.settings = owners_settings;
  fallback.reset();
  if (!owners_settings) return;
  may_cut_off = false;
  fallback = part;
  fallback->settings =
      started ? std::optional(settings_at_addresses(*started, *owners_settings)) : std::nullopt;
}

std::vector<std::string> AppliedPlan::leave_out_lost_feeds(Config& own) const {
  if (part.settings) return {};
  const Credentials key = renewed(own, part);
  std::vector<std::string> reasons;
  std::erase_if(own.feeds, [&](const FeedConfig& feed) {
    const std::string& name = feed.settings.name;
    if (key.for_feed(name) || own.credentials.for_feed(name)) return false;
    reasons.push_back(no_key_for(name));
    return true;
  });
  if (own.feeds.empty() && !reasons.empty()) throw std::runtime_error(reasons.front());
  return reasons;
}

Config AppliedPlan::config_over(const Config& own) const {
  std::string objection;
  Config config = combine(own, *this, local_text.value_or(""), objection);
  if (!objection.empty()) throw std::runtime_error(objection);
  return config;
}

Config AppliedPlan::allowed_config_over(const Config& own) const {
  std::string objection;
  return combine(own, *this, local_text.value_or(""), objection);
}

void AppliedPlan::refuse_contested_ports(const Config& own) const {
  std::string ignored;
  Config config = combine_keeping_ports(own, *this, local_text.value_or(""), ignored);
  if (const std::string why = leave_out_contested(config); !why.empty())
    throw std::runtime_error(fmt::format("in the applied plan, {}, and apply that first", why));
}

Credentials AppliedPlan::key_over(const Config& own) const { return renewed(own, part); }

Config AppliedPlan::take_local_file(const Config& own) {
  local_failure.clear();
  try {
    std::string text = read_local_text(own.file);
    Config config = combine(own, *this, text, forbidden);
    has_new_local_text |= text != local_text.value_or("");
    local_text = std::move(text);
    return config;
  } catch (const BadLocalFile& error) {
    local_failure = error.what();
    if (!local_text) throw;
    return combine(own, *this, *local_text, forbidden);
  }
}

void AppliedPlan::require_good_local_file() const {
  if (!local_failure.empty()) throw BadLocalFile(local_failure);
}

std::optional<Event> AppliedPlan::keep_local_file_private(const fs::path& node_file) const {
  if (!local_failure.empty()) return std::nullopt;
  try {
    return keep_secrets_private(local_file_beside(node_file));
  } catch (const std::runtime_error& error) {
    return Event{Severity::kError, "local_file", error.what()};
  }
}

Config read_running_config(const fs::path& file) {
  const Config own = read_config(file);
  Config config = AppliedPlan::load(own).take_local_file(own);
  config.look_up_listen_names();
  return config;
}

}  // namespace lockstep
