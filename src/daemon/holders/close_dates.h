#pragma once

// When each TCP socket of the host was closed or shut down. Nothing is written to it after that.
// Linux keeps no such date, so a tracer puts one on the socket, and a listing of sockets shows it.

#include "platform/file_descriptor.h"

namespace tenure::close_dates {

// Its values are nanoseconds of CLOCK_MONOTONIC. It is closed if this process may not trace. The
// first call since the boot starts the tracer.
const FileDescriptor& map();

}  // namespace tenure::close_dates
