#include "app/console/console.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/keys/files.h"
#include "core/base/codec.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kSaveRetry = 30s;

void write_controls(const std::filesystem::path& file, const Bytes& records) {
  write_wrapped(file, FileKind::kControls, "`lockstep controls` lists them.", records,
                IfExists::kReplace);
}

}  // namespace

Console::Console(const std::filesystem::path& state_dir, Host& host, EventSink& events, Hooks hooks)
    : file_(state_dir / "controls"),
      host_(host),
      events_(events),
      hooks_(std::move(hooks)),
      control_(host.control()) {
  try {
    listener_.emplace(state_dir);
  } catch (const std::runtime_error& error) {
    warn(error, "commands cannot reach this node, and it stores no revocations; set state_dir");
  }
  try {
    if (std::filesystem::exists(file_)) {
      control_.restore(local_now(), read_wrapped(file_, FileKind::kControls));
    }
  } catch (const std::runtime_error& error) {
    warn(error, "revocations and controls will be learned again from other nodes");
  }
}

Console::~Console() {
  if (saving_.valid()) saving_.wait();
  save_at_ = kLongAgo;
  save(local_now());
}

void Console::serve(LocalTime now, UtcTime date) {
  if (!listener_) return;
  listener_->serve([&](const NodeCommand& request, const Reply& reply) {
    try {
      handle(now, date, request, reply);
    } catch (const std::runtime_error& error) {
      reply(false, error.what());
    }
  });
  save(now);
}

void Console::handle(LocalTime now, UtcTime date, const NodeCommand& request, const Reply& reply) {
  switch (request.verb) {
    case Verb::kIssue:
      for (const ControlRecord& record : request.records)
        control_.issue(now, date, record, request.feed);
      reply(true, request.records.empty() ? "" : remark_on(request.records.front()));
      return;
    case Verb::kGetRights:
      reply(true, text_of(encode(control_.rights_pages())));
      return;
    case Verb::kList:
      reply(true, control_.listing());
      return;
    case Verb::kCountPeersBehind:
      reply(true, text_of(encode(control_.peers_behind(), host_.links().peers().size())));
      return;
    case Verb::kDescribe:
      reply(true, text_of(encode(Description::of(host_.status(now)))));
      return;
    case Verb::kReload:
      hooks_.reload(reply);
      return;
    case Verb::kDrain:
      hooks_.drain(reply);
      return;
  }
  reply(false, "the node's release does not know this command");
}

std::string Console::remark_on(const ControlRecord& record) const {
  if (record.kind == RecordKind::kRevocation) {
    const Peer* peer = host_.links().find(node_id(record.subject));
    if (peer == nullptr) {
      return fmt::format(
          "No {} is linked to this node; `lockstep status` at the source shows "
          "whether it goes dark.\n",
          record.subject);
    }
    if (peer->certificate.issued <= record.version) return "Its link to this node has ended.\n";
    return fmt::format("The key that {} uses now was issued later, {}, and stays valid.\n",
                       record.subject, date_text(peer->certificate.issued));
  }
  if (record.kind == RecordKind::kRights &&
      std::ranges::count(control_.rights_pages(), record) == 0) {
    throw std::runtime_error(
        "nothing was changed, since this node holds rights that were signed later");
  }
  const bool is_pin = record.kind == RecordKind::kPin;
  if (!record.in_force || (!is_pin && record.kind != RecordKind::kBan)) return {};
  const std::string& relay = is_pin ? record.argument : record.subject;
  for (Node* feed : host_.feeds()) {
    if (std::ranges::count(feed->router().servers(), node_id(relay), &Router::Server::id) > 0)
      return {};
  }
  return fmt::format("No relay named {} is running now; check the spelling.\n", relay);
}

void Console::save(LocalTime now) {
  if (!listener_ || now < save_at_) return;
  if (saving_.valid() && saving_.wait_for(0s) != std::future_status::ready) return;
  try {
    if (saving_.valid()) {
      saving_.get();
      unsaved_.reset();
    }
    if (std::optional<Bytes> fresh = control_.take_unsaved()) unsaved_ = std::move(fresh);
    if (unsaved_) saving_ = std::async(std::launch::async, write_controls, file_, *unsaved_);
  } catch (const std::runtime_error& error) {
    warn(error, "revocations and controls hold, but are not stored yet");
    save_at_ = now + kSaveRetry;
  }
}

void Console::warn(const std::exception& error, std::string_view consequence) {
  events_.report(
      {Severity::kWarning, "state_unusable", fmt::format("{}; {}", error.what(), consequence)});
}

}  // namespace lockstep
