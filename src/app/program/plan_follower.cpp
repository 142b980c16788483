#include "app/program/plan_follower.h"

#include "core/base/codec.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// Far longer than it takes to look up names and shake hands.
constexpr Duration kLostAfter = 10s;
constexpr Duration kTrial = 15s;

}  // namespace

PlanFollower::PlanFollower(AppliedPlan& applied, const Config& config, Host& host,
                           HelperThreads& helpers, EventSink& events)
    : applied_(applied),
      host_(host),
      events_(events),
      file_(helpers, AppliedPlan::file_in(config.state_dir), FileKind::kApplied,
            "Secret: what `lockstep apply` gave this host. It overrides the host's own file."),
      settings_(digest_of(bytes_of(config.settings))),
      trial_began_(local_now()) {
  update_receipt();
  save(trial_began_, applied_.version != UtcTime{});
}

PlanFollower::Reading PlanFollower::read(const std::filesystem::path& file, AppliedPlan applied,
                                         const std::optional<SealedPart>& part) {
  const Config own = read_config(file);
  applied.review(own);
  if (part) {
    applied.version = part->version;
    applied.signed_by = part->signed_by;
    applied.failure.clear();
  }
  if (part && part->version > own.planned_at) {
    auto content = decode<HostPart>(part->open(own.credentials).value_or(Bytes{}));
    if (!content) throw std::runtime_error("it is for another key; give this host its new folder");
    applied.take(*std::move(content));
  }
  return {applied.config_over(own), applied};
}

std::optional<SealedPart> PlanFollower::new_part() const {
  std::optional<SealedPart> part = host_.control().own_part();
  if (!part || part->version == applied_.version) return std::nullopt;
  // An earlier one is news too, where the later may have fallen with its operator's key.
  const bool has_fallen = host_.control().revocations()->contains(node_id(applied_.signed_by));
  return part->version > applied_.version || has_fallen ? part : std::nullopt;
}

void PlanFollower::note_reload(const Reading& reading, const std::optional<SealedPart>& part,
                               std::string for_restart) {
  const LocalTime now = local_now();
  const Digest settings = digest_of(bytes_of(reading.config.settings));
  const bool is_change = std::exchange(settings_, settings) != settings;
  const bool was_on_trial = applied_.fallback.has_value();
  applied_ = reading.applied;
  // A host that had no set cannot lose it.
  if (!was_on_trial && (!is_change || now > heard_at_ + kLostAfter)) applied_.fallback.reset();
  if (part && is_change) {
    trial_began_ = now;
    events_.report(
        {.name = "plan_applied",
         .message = "took this host's part of the plan",
         .fields = {{"signed_by", part->signed_by}, {"signed_at", date_text(part->version)}}});
  }
  for_restart_ = std::move(for_restart);
  update_receipt();
  save(now, applied_.version != UtcTime{});
}

void PlanFollower::note_refusal(const SealedPart& part, const std::string& why) {
  applied_.version = part.version;
  applied_.signed_by = part.signed_by;
  applied_.failure = why;
  events_.report({Severity::kError, "plan_refused", "the plan is not in force here: " + why});
  update_receipt();
  save(local_now(), true);
}

void PlanFollower::tick(LocalTime now) {
  const bool is_source = host_.links().credentials().certificate.role == Role::kSource;
  for (const Peer* peer : host_.links().peers()) {
    if (is_source || peer->role() != Role::kEdge) heard_at_ = std::max(heard_at_, peer->last_heard);
  }
  const bool is_on_trial = applied_.fallback && now < trial_began_ + kTrial;
  has_lost_set_ |= is_on_trial && now > std::max(heard_at_, trial_began_) + kLostAfter;
  const bool has_passed =
      applied_.fallback && !is_on_trial && !has_lost_set_ && for_restart_.empty();
  if (has_passed) applied_.fallback.reset();
  save(now, has_passed);
}

std::vector<std::string> PlanFollower::troubles(LocalTime now) const {
  std::vector<std::string> found;
  if (!applied_.failure.empty())
    found.push_back("the plan is not in force here: " + applied_.failure);
  // Every edge on the losing side knows it too, and would only repeat it.
  const bool is_server = host_.links().credentials().certificate.role != Role::kEdge;
  if (auto lost = host_.control().lost_change(now); lost && is_server)
    found.push_back(*std::move(lost));
  return found;
}

void PlanFollower::update_receipt() {
  host_.control().desk().set_receipt({.part_version = applied_.version,
                                      .program = LOCKSTEP_VERSION,
                                      .for_restart = for_restart_,
                                      .failure = applied_.failure},
                                     settings_);
}

void PlanFollower::save(LocalTime now, bool has_changed) {
  try {
    file_.save(now, has_changed ? std::optional(encode(applied_)) : std::nullopt);
  } catch (const std::runtime_error& error) {
    events_.report({Severity::kWarning, "state_unusable",
                    std::string(error.what()) + "; the plan holds, but is not stored yet"});
  }
}

}  // namespace lockstep
