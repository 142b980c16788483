#pragma once

// Sockets and named pipes that outlive the process. In an upgrade the new program inherits them, so
// that no port is ever closed and no datagram or waiting client is lost. Descriptors belong to the
// whole process, and so does this list. Any thread may call any of it.

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "os/net/file_descriptor.h"

namespace lockstep {

struct LastingSocket {
  /// Says what it is for. Later releases must spell it alike.
  std::string name;
  FileDescriptor socket;
  /// A file in memory, with whatever its user gave to add_to_history().
  FileDescriptor history;
};

// For whoever opens such a socket.

/// The one that the last program had under this name. It has no descriptors if there is none.
LastingSocket take_inherited(const std::string& name);
bool has_inherited(const std::string& name);
/// Lists it for the next program, for as long as it stays open. An inherited history is added to.
void make_lasting(const std::string& name, int socket, const FileDescriptor& history = {});
/// Whether another program may need what is read now: an upgrade is near, or could still fail.
bool is_history_wanted();
void add_to_history(int socket, ByteView bytes);
Bytes read_history(const FileDescriptor& history);
/// True while the last program still holds what cannot be shared, such as files and SRT ports.
std::shared_ptr<const std::atomic<bool>> is_predecessor_running();

// For the program that hands over.

/// Copies of the open ones. They are valid until end_handover().
const std::vector<LastingSocket>& begin_handover();
void set_history_wanted(bool is_wanted);
void end_handover();

// For the one that takes over.

void inherit(std::vector<LastingSocket> inherited);
void note_predecessor_ended();
/// Closes those that nothing has taken.
void drop_inheritance();

}  // namespace lockstep
