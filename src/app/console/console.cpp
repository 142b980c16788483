#include "app/console/console.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/keys/files.h"
#include "core/base/codec.h"
#include "os/net/os_clock.h"

namespace lockstep {

Console::Console(const std::filesystem::path& state_dir, Host& host, EventSink& events, Hooks hooks)
    : controls_file_(state_dir / "controls", FileKind::kControls,
                     "`lockstep controls` lists them."),
      memory_file_(state_dir / "memory", FileKind::kMemory,
                   "The servers and feeds that this node knew. It runs without."),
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
    if (const Bytes saved = controls_file_.read(); !saved.empty())
      control_.restore(local_now(), saved);
  } catch (const std::runtime_error& error) {
    warn(error, "revocations and controls will be learned again from other nodes");
  }
  try {
    host.restore_memory(memory_file_.read());
  } catch (const std::runtime_error& error) {
    warn(error, "the node starts from its `join` addresses alone");
  }
}

Console::~Console() {
  controls_file_.wait();
  memory_file_.wait();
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
  if (!listener_) return;
  try {
    controls_file_.save(now, control_.take_unsaved());
    memory_file_.save(now, host_.take_unsaved_memory());
  } catch (const std::runtime_error& error) {
    warn(error, "all that the node has learned holds, but is not stored yet");
  }
}

void Console::warn(const std::exception& error, std::string_view consequence) {
  events_.report(
      {Severity::kWarning, "state_unusable", fmt::format("{}; {}", error.what(), consequence)});
}

}  // namespace lockstep
