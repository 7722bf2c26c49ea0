#pragma once

// Whoever has a holder's socket keeps its leases, but `tenure run` has it too, and so could never
// see the others close it. The command therefore gets another socket in its place, with the real
// one in its queue. The real one stays open for as long as that does, whoever is killed.

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace tenure::cli {

// Puts such a stand-in at the number `socket`. The result hangs up once no process has it.
Result<FileDescriptor> lend_socket(int socket);

// It waits a moment, as a reader of /proc can be the last to let go of an ended process's files.
bool has_hung_up(const FileDescriptor& lent);

}  // namespace tenure::cli
