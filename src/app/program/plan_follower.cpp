#include "app/program/plan_follower.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "app/config/contested_ports.h"
#include "app/config/setting_table.h"
#include "app/keys/key_file.h"
#include "core/crypto/public_half.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// Far longer than it takes to look up names and shake hands.
constexpr Duration kLostAfter = 10s;
/// If the old settings bring no answer in this time either, the part was not to blame.
constexpr Duration kFoundAgainWithin = kLostAfter / 2;
constexpr Duration kTrial = 15s;
/// A revocation spreads sooner than the plan that was handed in before it.
constexpr Duration kWaitForSuccessor = 5s;
/// A disk that takes longer may hang, and a node cannot start again before it answers.
constexpr Duration kWaitForDisk = 3s;
constexpr Duration kRetryAfter = 1s;
/// In AppliedPlan::given_up_join, before each address whose silence is all that the part is blamed
/// for.
constexpr const char* kSilent = "silent ";

/// Without its state folder a host has only that file, and an expired key fetches no part.
void keep_renewed_key(const Config& own, const Credentials& key) {
  struct stat file{};
  const auto is_covered = [&](const FeedConfig& feed) {
    return key.for_feed(feed.settings.name).has_value();
  };
  if (key.certificate.expires <= own.credentials.certificate.expires ||
      !std::ranges::all_of(own.feeds, is_covered) || lstat(own.key_file.c_str(), &file) != 0 ||
      !S_ISREG(file.st_mode) || file.st_uid != geteuid()) {
    return;
  }
  try {
    Credentials stored = key;
    if (kind_of(own.key_file) == FileKind::kCertificate) stored.secret = {};
    save_credentials(own.key_file, stored);
  } catch (const std::runtime_error&) {
    // `lockstep apply` tells the operator to copy the file to such a host.
    return;
  }
}

bool is_edited(const Config& own, const std::string& settings) {
  const size_t mark = settings.rfind(HostPart::kReplaces);
  if (!own.may_be_edited || mark == std::string::npos) return own.is_edited;
  return settings.substr(mark + HostPart::kReplaces.size()) != checksum_of(own.settings);
}

/// `apply` leaves such an edge alone too, but only if that has answered its survey.
bool would_undo_edit(const Config& own, const AppliedPlan& applied, const HostPart& part) {
  return own.role() == Role::kEdge && !applied.part.settings && part.settings &&
         is_edited(own, *part.settings) && !part.settings->ends_with(HostPart::kForced) &&
         meaning_of(*part.settings) != own.settings;
}

bool drops_an_input(const Config& running, const Config& fresh) {
  return std::ranges::any_of(running.feeds, [&](const FeedConfig& old) {
    const FeedConfig* feed = fresh.find_feed(old.settings.name);
    return feed != nullptr && std::ranges::any_of(old.inputs, [feed](const StreamUrl& leg) {
             return std::ranges::count(feed->inputs, leg) == 0;
           });
  });
}

std::optional<Config> before_local_edits(AppliedPlan applied, const Config& own) {
  if (std::exchange(applied.local_text, applied.first_local_text) == applied.first_local_text)
    return std::nullopt;
  try {
    return applied.allowed_config_over(own);
  } catch (const std::runtime_error&) {
    // The plan runs only with the edits, so it needs what they need.
    return std::nullopt;
  }
}

std::shared_ptr<const HostPart> renewal_of(const HostPart& former, AppliedPlan applied,
                                           const Config& own) {
  applied.part.settings = former.settings;
  if (applied.part.certificate.issued <=
      std::max(former.certificate.issued, own.credentials.certificate.issued))
    return nullptr;
  try {
    std::ignore = applied.allowed_config_over(own);
    return std::make_shared<const HostPart>(applied.part);
  } catch (const std::runtime_error&) {
    return nullptr;
  }
}

Config config_with_part(AppliedPlan& applied, const HostPart& former, const Config& own) {
  try {
    Config config = applied.take_local_file(own);
    // New settings are refused whole, since the host has others to keep.
    if (applied.part.settings != former.settings && !applied.forbidden.empty())
      throw std::runtime_error(applied.forbidden);
    return config;
  } catch (const std::system_error&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw BadPart(error.what(), renewal_of(former, applied, own));
  }
}

/// When to restart for an edit of local.toml is the site's affair.
std::vector<std::string> plans_keys_needing_restart(const Config& running,
                                                    const PlanFollower::Reading& reading) {
  std::vector<std::string> keys = keys_needing_restart(running, reading.config);
  if (!reading.before_local_edits) return keys;
  const std::vector<std::string> plans = keys_needing_restart(running, *reading.before_local_edits);
  std::erase_if(keys, [&](const std::string& key) { return std::ranges::count(plans, key) == 0; });
  return keys;
}

}  // namespace

PlanFollower::PlanFollower(AppliedPlan& applied, const Config& config, Host& host,
                           HelperThreads& helpers, EventSink& events)
    : applied_(applied),
      host_(host),
      helpers_(helpers),
      events_(events),
      state_dir_(config.state_dir),
      file_(helpers, AppliedPlan::file_in(config.state_dir), FileKind::kApplied,
            "Secret: what `lockstep apply` gave this host. It overrides the host's own file."),
      role_(config.role()),
      settings_(config.settings),
      has_sealed_feeds_(config.has_sealed_feeds),
      join_(config.join),
      file_stamp_(config.planned_at),
      started_at_(local_now()),
      started_on_(utc_now()),
      trial_began_(applied.may_cut_off ? started_at_ : kLongAgo) {
  applied_.first_local_text = applied_.local_text;
  // 0.5.0 stored none.
  if (applied_.records_kept.planned == 0s) applied_.note_records_kept(config);
  if (const std::string why = std::exchange(applied_.load_failure, {}); !why.empty())
    events_.report(
        {Severity::kWarning, "state_unusable", why + "; the node starts from its own file"});
  tell_if_set_aside();
  tell_of_local_file(config.local);
  tell_of_forbidden_file();
  update_receipt();
  save(started_at_, applied_.is_worth_storing());
}

PlanFollower::Reading PlanFollower::read(const std::filesystem::path& file, AppliedPlan applied,
                                         const std::optional<SealedPart>& part) {
  const Config own = read_config(file);
  applied.review(own);
  std::optional<HostPart> content;
  if (part && part->version > own.planned_at) {
    std::optional<Bytes> opened = part->open(own.credentials);
    if (const auto former = opened ? std::nullopt : load_key_notes(own.key_file).former)
      opened = part->open(*former);
    if (!opened && own.next_secret) {
      const PublicKey next = PublicHalf::of(*own.next_secret).link_key;
      opened = part->open({.certificate = {.link_key = next}, .secret = *own.next_secret});
    }
    content = HostPart::from_bytes(opened.value_or(Bytes{}));
    if (!content) throw BadPart(std::string(HostPart::kForAnotherKey));
    if (would_undo_edit(own, applied, *content)) content->settings.reset();
  }
  // Only the fall of an operator's part leads back to an earlier one.
  const bool goes_back = part && part->version <= applied.version;
  if (goes_back) {
    if (content && !part->signer_issued) applied.owners_settings = content->settings;
    applied.drop_part(own);
  }
  if (part && !part->box.empty()) {
    applied.version = part->version;
    applied.signed_by = part->signed_by;
    applied.signer_issued = part->signer_issued;
    if (!goes_back || !part->is_outdated) applied.failure.clear();
  }
  const HostPart in_force = applied.part;
  const bool is_later_plan = content && !goes_back;
  if (content) applied.take(*std::move(content));
  Config config = part ? config_with_part(applied, in_force, own) : applied.take_local_file(own);
  if (is_later_plan) applied.note_records_kept(config);
  keep_renewed_key(own, config.credentials);
  return {std::move(config), applied, before_local_edits(applied, own),
          applied.reloaded_fallback(own)};
}

bool PlanFollower::has_revoked_signer() const {
  if (!applied_.signer_issued) return false;
  const Control::Revocations& revoked = *host_.control().revocations();
  const auto found = revoked.find(node_id(applied_.signed_by));
  return found != revoked.end() && *applied_.signer_issued <= found->second;
}

std::optional<SealedPart> PlanFollower::new_part() const {
  const std::optional<SealedPart>& part = host_.control().own_part();
  if (!has_revoked_signer()) return part && part->version > applied_.version ? part : std::nullopt;
  // An earlier one is news too, since the later has fallen with its operator's key.
  if (part && !part->is_outdated) return part;
  if (local_now() - kWaitForSuccessor <= signer_revoked_at_) return std::nullopt;
  return part.value_or(SealedPart{});
}

void PlanFollower::learn_feeds(const Config& running) {
  const std::shared_ptr<const Decisions>& decisions = host_.control().decisions();
  if (decisions == learned_from_ || running.role() != Role::kEdge) return;
  learned_from_ = decisions;
  std::set<std::string> passes;
  for (const auto& [key, pass] : decisions->facts().under(fact::kPass))
    passes.insert(unpack<std::string>(*pass).value_or(""));
  for (const std::string& known : applied_.granted) passes.erase(known);
  applied_.granted.insert(applied_.granted.end(), passes.begin(), passes.end());
  const auto is_closed = [&](const std::string& pass) {
    return running.find_feed(std::string(fact::word(pass, 0))) == nullptr;
  };
  is_behind_ |= has_sealed_feeds_ && std::ranges::any_of(passes, is_closed);
}

void PlanFollower::read_stored_again(LocalTime now) {
  if (!stored_.valid() && now >= read_stored_at_)
    stored_ = helpers_.run([folder = state_dir_] { return AppliedPlan::stored_in(folder); });
  if (!is_done(stored_)) return;
  read_stored_at_ = now + kRetryAfter;
  AppliedPlan stored = stored_.get();
  if (stored.is_unread) return;
  applied_.is_unread = false;
  for (const std::string& pass : stored.granted) {
    if (std::ranges::count(applied_.granted, pass) > 0) continue;
    applied_.granted.push_back(pass);
    is_behind_ = true;
  }
  if (stored.version == UtcTime{}) return save(now, applied_.is_worth_storing());
  stored.granted = applied_.granted;
  stored.local_text = applied_.local_text;
  stored.first_local_text = applied_.first_local_text;
  applied_ = std::move(stored);
  is_behind_ = was_read_late_ = true;
}

bool PlanFollower::wants_reload(LocalTime now) {
  if (applied_.is_unread) read_stored_again(now);
  if (hindrance_ && now < hindrance_->retry_at) return false;
  if (is_behind_ || new_part()) return true;
  if (std::exchange(hindrance_, std::nullopt)) update_receipt();
  return false;
}

bool PlanFollower::has_sets_log(LocalTime now) {
  // A source may be the only server, and must not wait for another.
  return role_ == Role::kSource ? !host_.links().peers().empty() && host_.control().may_lead()
                                : host_.control().has_caught_up(now);
}

bool PlanFollower::has_caught_up(LocalTime now) {
  if (!has_sets_log(now) || wants_fresh_start_) return false;
  // It plays on by what it has while it cannot take a part, as it does after refusing one.
  const UtcTime tried = hindrance_ ? std::max(hindrance_->version, file_stamp_) : file_stamp_;
  if (const auto part = new_part(); part && part->version > tried) return false;
  is_catching_up_ = false;
  return true;
}

bool PlanFollower::is_catching_up() {
  // The second of a source's first peers may know more than the first.
  is_catching_up_ |= role_ == Role::kSource && !host_.control().may_lead();
  return is_catching_up_ || wants_fresh_start_;
}

std::string PlanFollower::note_reload(const Reading& reading, const std::optional<SealedPart>& part,
                                      const Config& running) {
  const LocalTime now = local_now();
  const std::vector<std::string> for_restart = plans_keys_needing_restart(running, reading);
  is_behind_ = false;
  hindrance_.reset();
  const Digest& settings = reading.config.settings;
  const bool is_change = std::exchange(settings_, settings) != settings;
  const bool was_on_trial = applied_.fallback.has_value();
  applied_ = reading.applied;
  // The set's part outranks whatever is stored.
  applied_.is_unread &= !part;
  // A host that had no set cannot lose it. One that has just started takes a part before any tick.
  hear_peers();
  if (!was_on_trial && (!is_change || now > heard_at_ + kLostAfter)) applied_.fallback.reset();
  if (std::exchange(join_, reading.config.join) != reading.config.join && part) {
    trial_began_ = now;
    applied_.may_cut_off = true;
  }
  applied_.may_cut_off |= std::ranges::any_of(for_restart, bears_on_links);
  // Its first peers may have been behind too, and then only the dates can tell.
  const bool was_missed = (std::exchange(was_read_late_, false) ||
                           (part && (is_catching_up() || part->version < started_on_))) &&
                          now - kLostAfter < first_heard_at_;
  // What a source holds from inputs that were no longer its own may be another feed's.
  if (was_missed && (!for_restart.empty() || drops_an_input(running, reading.config)))
    wants_fresh_start_ = now;
  // The restart may be weeks away. If it fails, that must not undo what has been in force since.
  if (applied_.fallback && reading.reloaded_fallback && !for_restart.empty())
    applied_.fallback->settings = reading.reloaded_fallback;
  file_stamp_ = reading.config.planned_at;
  has_sealed_feeds_ = reading.config.has_sealed_feeds;
  if (part && is_change && !part->box.empty()) {
    events_.report(
        {.name = "plan_applied",
         .message = "took this host's part of the plan",
         .fields = {{"signed_by", part->signed_by}, {"signed_at", date_text(part->version)}}});
  }
  for_restart_ = fmt::to_string(fmt::join(for_restart, ", "));
  const auto obstacle = std::ranges::find_if(for_restart, rules_out_upgrade);
  obstacle_to_upgrade_ = obstacle != for_restart.end() ? *obstacle : "";
  tell_of_local_file(reading.config.local);
  tell_of_forbidden_file();
  update_receipt();
  save(now, part || has_sealed_feeds_ || applied_.is_worth_storing());
  return tell_if_set_aside();
}

std::string PlanFollower::tell_if_set_aside() {
  if (!std::exchange(applied_.is_just_set_aside, false) || applied_.part.settings) return {};
  const std::string message = fmt::format(
      "this host's own file has changed, so it holds in place of the plan that was applied at {}. "
      "A site's own settings belong in local.toml, which leaves the rest of the plan in force",
      date_text(applied_.version));
  events_.report({Severity::kWarning, "plan_set_aside", message});
  return message;
}

void PlanFollower::tell_of_local_file(const LocalEffect& effect) {
  if (!applied_.local_failure.empty()) {
    events_.report({Severity::kError, "local_file",
                    "the last good local.toml holds: " + applied_.local_failure});
  }
  const std::string text = effect.text();
  if (std::exchange(local_effect_, text) == text || text.empty()) return;
  events_.report({effect.cautions.empty() ? Severity::kInfo : Severity::kWarning, "local_file",
                  "local.toml " + text});
}

void PlanFollower::tell_of_forbidden_file() {
  const std::string& why = applied_.forbidden;
  if (std::exchange(told_forbidden_, why) == why || why.empty()) return;
  events_.report({Severity::kError, "plan_refused", "the plan is not in force here: " + failure()});
}

std::string PlanFollower::failure(std::string_view aside) const {
  const std::string& why = hindrance_ ? hindrance_->why : applied_.failure;
  if (applied_.forbidden.empty()) return why;
  const std::string lack = applied_.forbidden.find(kCannotShare) != std::string::npos
                               ? fmt::format("{}{}", kLeavesPairOut, aside)
                               : std::string(HostPart::kLeavesOut);
  if (why.empty() || why == applied_.forbidden)
    return fmt::format("{}, as {}", lack, applied_.forbidden);
  return fmt::format("{}; {} too", why, lack);
}

void PlanFollower::note_refusal(const SealedPart& part, const std::string& why) {
  applied_.version = part.version;
  // A refusal keeps the last settings, but never those of a revoked operator.
  if (has_revoked_signer()) {
    applied_.return_to_owners_settings();
    is_behind_ = true;
  }
  // The settings that stay still fall with the key that signed them.
  if (!applied_.signer_issued || has_revoked_signer()) {
    applied_.signed_by = part.signed_by;
    applied_.signer_issued = part.signer_issued;
  }
  applied_.failure = why;
  hindrance_.reset();
  events_.report({Severity::kError, "plan_refused", "the plan is not in force here: " + why});
  update_receipt();
  save(local_now(), true);
}

void PlanFollower::note_renewal(const HostPart& renewal) {
  applied_.part.certificate = renewal.certificate;
  applied_.part.feeds = renewal.feeds;
  is_behind_ = true;
}

bool PlanFollower::note_hindrance(LocalTime now, const std::optional<SealedPart>& part,
                                  const std::string& why) {
  if (!part && !is_behind_) return true;
  const bool is_news = !hindrance_ || hindrance_->why != why;
  hindrance_ = {why, part ? part->version : applied_.version, now + kRetryAfter};
  update_receipt();
  return is_news;
}

void PlanFollower::hear_peers() {
  const bool is_source = role_ == Role::kSource;
  for (const Peer* peer : host_.links().peers()) {
    if (is_source || peer->role() != Role::kEdge) heard_at_ = std::max(heard_at_, peer->last_heard);
  }
}

void PlanFollower::tick(LocalTime now) {
  hear_peers();
  for (const Peer* peer : host_.links().peers()) {
    if (peer->last_heard > trial_began_ && std::ranges::count(host_.join(), peer->address) > 0)
      trial_began_ = kLongAgo;
  }
  signer_revoked_at_ = has_revoked_signer() ? std::min(signer_revoked_at_, now) : kNever;
  const bool has_changed =
      heard_at_ != kLongAgo && first_heard_at_ == kNever && note_first_contact(now);
  const bool is_on_trial = applied_.fallback && now < trial_began_ + kTrial;
  has_lost_set_ |= is_on_trial && now > std::max(heard_at_, trial_began_) + kLostAfter;
  if (has_lost_set_) {
    applied_.has_lost_set = true;
    applied_.given_up_join.clear();
    for (const HostPort& place : join_) applied_.given_up_join.push_back(place.to_string());
    // All else that bears on links changes only at a start.
    for (const Address& address : host_.join()) {
      if (trial_began_ != started_at_)
        applied_.given_up_join.push_back(kSilent + address.to_string());
    }
  }
  const bool has_passed =
      applied_.fallback && !is_on_trial && !has_lost_set_ && for_restart_.empty();
  if (has_passed) applied_.fallback.reset();
  save(now, acquit_given_up_part() || has_passed || has_changed);
  review_fresh_start(now);
  if (is_catching_up()) has_caught_up(now);
}

bool PlanFollower::acquit_given_up_part() {
  const auto was_silent = [this](const Peer* peer) {
    return std::ranges::count(applied_.given_up_join, kSilent + peer->address.to_string()) > 0;
  };
  if (has_lost_set_ || applied_.given_up_join.empty() ||
      std::ranges::none_of(host_.links().peers(), was_silent))
    return false;
  applied_.given_up_join.clear();
  applied_.version = {};
  return true;
}

void PlanFollower::review_fresh_start(LocalTime now) {
  if (!wants_fresh_start_) return;
  must_start_again_ |= !file_.is_writing();
  if (!must_start_again_ && now > *wants_fresh_start_ + kWaitForDisk) wants_fresh_start_.reset();
}

std::vector<HostPort> PlanFollower::join(LocalTime now) const {
  std::vector<HostPort> places = join_;
  if (std::min(now, first_heard_at_) <= started_at_ + kFoundAgainWithin) return places;
  for (const std::string& text : applied_.given_up_join) {
    if (text.starts_with(kSilent)) continue;
    const std::optional<HostPort> place = HostPort::parse(text);
    if (place && std::ranges::count(places, *place) == 0) places.push_back(*place);
  }
  return places;
}

bool PlanFollower::note_first_contact(LocalTime now) {
  first_heard_at_ = now;
  if (!std::exchange(applied_.has_lost_set, false)) return false;
  // The set was as far away with the old settings, so the part is not to blame.
  if (now > started_at_ + kFoundAgainWithin) applied_.version = {};
  return true;
}

std::vector<std::string> PlanFollower::troubles(LocalTime now) const {
  std::vector<std::string> found;
  if (!failure().empty()) found.push_back("the plan is not in force here: " + failure());
  if (!applied_.local_failure.empty())
    found.emplace_back("local.toml has a mistake, so the last good one holds");
  if (applied_.part.settings && !for_restart_.empty())
    found.push_back("the plan needs a restart here, for " + for_restart_);
  std::ranges::move(host_.control().troubles(now), std::back_inserter(found));
  return found;
}

void PlanFollower::update_receipt() {
  host_.control().desk().set_receipt(
      {.part_version = hindrance_ ? hindrance_->version : applied_.version,
       .file_stamp = applied_.part.settings ? std::nullopt : std::optional(file_stamp_),
       .program = LOCKSTEP_VERSION,
       .for_restart = for_restart_,
       .failure = failure(kLikeAFile),
       .local = local_effect_},
      settings_);
}

void PlanFollower::save(LocalTime now, bool has_changed) {
  if (applied_.is_unread) return;
  try {
    file_.save(now, has_changed ? std::optional(applied_.bytes()) : std::nullopt);
  } catch (const std::runtime_error& error) {
    events_.report({Severity::kWarning, "state_unusable",
                    std::string(error.what()) + "; the plan holds, but is not stored yet"});
  }
}

}  // namespace lockstep
