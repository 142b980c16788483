#pragma once

// A kill or a power cut ends a write to a file at any page, which leaves part of a frame, and would
// put all that is added later off the grid of packets. So a recording is mended when it is opened.

#include <sys/types.h>

namespace lockstep::io {

/// Notes on the file itself where the next write will begin and end. Returns false if its disk
/// cannot keep such a note.
bool note_write(int file, off_t begins, off_t ends);

/// Takes a frame that was cut short off the file's end, and returns how many bytes that was. A file
/// that does not end in transport packets is left as it is. Throws if it cannot be shortened.
off_t remove_cut_frame(int file);

}  // namespace lockstep::io
