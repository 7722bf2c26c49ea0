#pragma once

// When each TCP socket of the host was closed or shut down. Nothing is written to it after that.
// Linux keeps no such date, so a tracer puts one on the socket, and a listing of sockets shows it.
//
// A socket may have no room for it, or have been closed before the tracer started. It then gets a
// *spare date*, which is never before its close. The kernel keeps those too, by the socket's
// cookie, and the tracer deletes one as soon as its socket changes state.

#include <cstdint>
#include <functional>
#include <optional>
#include <set>

#include "base/result.h"
#include "base/time.h"
#include "platform/file_descriptor.h"

namespace tenure::close_dates {

using Cookies = std::set<uint64_t>;

// Its values are nanoseconds of CLOCK_MONOTONIC. It is closed if this process may not trace. The
// first call since the boot starts the tracer.
const FileDescriptor& map();

// By CLOCK_MONOTONIC.
std::optional<Duration> spare_date_of(uint64_t cookie);

// Gives a spare date to each of `undated` that `list_closed` still shows.
Result<> date(const Cookies& undated, const std::function<Result<Cookies>()>& list_closed);

// Runs `date_all`, unless it has succeeded since the tracer started, or there is no tracer.
void catch_up(const std::function<Result<>()>& date_all);

}  // namespace tenure::close_dates
