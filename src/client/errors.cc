#include "client/errors.h"

namespace tenure {

const char* name_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::kBusy:
      return "busy";
    case ErrorCode::kTimeout:
      return "timeout";
    case ErrorCode::kUnavailable:
      return "unavailable";
    case ErrorCode::kRefused:
      return "refused";
    case ErrorCode::kCancelled:
      return "cancelled";
    case ErrorCode::kDisconnected:
      return "disconnected";
    case ErrorCode::kOutdated:
      return "outdated";
    case ErrorCode::kInternal:
      return "internal";
  }
  return "unknown";  // From a newer daemon.
}

}  // namespace tenure
