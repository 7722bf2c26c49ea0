// tenure._native: the calls of tenure.h, each without the GIL. tenure/_native.pyi lists them.

#include "native.h"

#include <unistd.h>

static const char kClient[] = "tenure.client";
static const char kCanceller[] = "tenure.canceller";

// The last has been used, so a release that is given it does not wait.
static tenure_canceller* on_signal;
static tenure_canceller* at_once;

// Declares `code`, `error` and `failed`. A signal handler's exception counts as a failure.
#define CALL(function, ...)                          \
  tenure_error* error = NULL;                        \
  PyThreadState* const thread = PyEval_SaveThread(); \
  const int code = function(__VA_ARGS__, &error);    \
  PyEval_RestoreThread(thread);                      \
  const bool failed = code != TENURE_OK || PyErr_Occurred() != NULL

// Only the main thread runs Python's signal handlers. Another that took the GIL while the
// interpreter exits would be ended inside libtenure.
static int handler_raised(void* unused) {
  if (gettid() != getpid()) return false;
  const PyGILState_STATE gil = PyGILState_Ensure();
  const bool raised = PyErr_Occurred() || PyErr_CheckSignals() < 0;
  PyGILState_Release(gil);
  return raised;
}

static int to_client(PyObject* capsule, tenure_client** client) {
  *client = PyCapsule_GetPointer(capsule, kClient);
  return *client != NULL;
}

static int to_canceller(PyObject* capsule, tenure_canceller** canceller) {
  *canceller = capsule == Py_None ? on_signal : PyCapsule_GetPointer(capsule, kCanceller);
  return *canceller != NULL;
}

// Each call keeps its capsules alive, so these never run under one.
static void close_client(PyObject* capsule) {
  tenure_client* const client = PyCapsule_GetPointer(capsule, kClient);
  PyThreadState* const thread = PyEval_SaveThread();
  tenure_close(client);
  PyEval_RestoreThread(thread);
}
static void free_canceller(PyObject* capsule) {
  tenure_canceller_free(PyCapsule_GetPointer(capsule, kCanceller));
}

static PyObject* connect_to(PyObject* module, PyObject* args) {
  PyObject* path = NULL;
  if (!PyArg_ParseTuple(args, "|O&", PyUnicode_FSConverter, &path)) return NULL;
  const char* bytes = path != NULL ? PyBytes_AsString(path) : NULL;
  tenure_client* client = NULL;
  CALL(tenure_connect, bytes, &client);
  Py_XDECREF(path);
  return failed ? raise_error(error) : PyCapsule_New(client, kClient, close_client);
}

static PyObject* new_canceller(PyObject* module, PyObject* unused) {
  tenure_canceller* canceller = NULL;
  CALL(tenure_canceller_new, handler_raised, NULL, &canceller);
  return failed ? raise_error(error) : PyCapsule_New(canceller, kCanceller, free_canceller);
}

static PyObject* cancel(PyObject* module, PyObject* capsule) {
  tenure_canceller* canceller = PyCapsule_GetPointer(capsule, kCanceller);
  if (canceller == NULL) return NULL;
  tenure_cancel(canceller);
  Py_RETURN_NONE;
}

// Frees the errors. Returns the generations' bytes, and the errors by place.
static PyObject* to_outcomes(const uint64_t* generations, tenure_error** errors, size_t count) {
  PyObject* failures = PyDict_New();
  for (size_t i = 0; i < count; ++i) {
    if (errors[i] == NULL) continue;
    PyObject* failure = from_error(errors[i]);
    PyObject* place = failure != NULL ? PyLong_FromSize_t(i) : NULL;
    if (place != NULL && failures != NULL) PyDict_SetItem(failures, place, failure);
    Py_XDECREF(place);
    Py_XDECREF(failure);
  }
  const Py_ssize_t size = (Py_ssize_t)(count * sizeof *generations);
  PyObject* outcomes = PyErr_Occurred() ? NULL : Py_BuildValue("y#O", generations, size, failures);
  Py_XDECREF(failures);
  return outcomes;
}

// The caller gets an exception in place of these grants, and so could never release them.
static void give_back(tenure_client* client, const tenure_request* requests,
                      const uint64_t* generations, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    const char* const name = requests[i].name[0] != '\0' ? requests[i].name : requests[i].image;
    if (generations[i] != 0)
      tenure_release_grants(client, &name, &generations[i], 1, 0, at_once, NULL);
  }
}

static PyObject* acquire(PyObject* module, PyObject* args) {
  tenure_client* client;
  tenure_canceller* canceller;
  PyObject *leases, *model;
  int together;
  unsigned long long wait;
  if (!PyArg_ParseTuple(args, "O&O!OpKO&", to_client, &client, &PyTuple_Type, &leases, &model,
                        &together, &wait, to_canceller, &canceller))
    return NULL;
  const size_t count = (size_t)PyTuple_Size(leases);
  if (count == 0) return refuse("no lease was named");
  tenure_request* requests = to_requests(leases, model);
  uint64_t* generations = PyMem_Calloc(count, sizeof *generations);
  tenure_error** errors = PyMem_Calloc(count, sizeof *errors);
  PyObject* outcomes = NULL;
  if (requests != NULL && generations != NULL && errors != NULL) {
    PyThreadState* const thread = PyEval_SaveThread();
    (together ? tenure_acquire_all : tenure_acquire_each)(client, requests, count, wait, canceller,
                                                          generations, errors);
    PyEval_RestoreThread(thread);
    if (!PyErr_Occurred()) PyErr_CheckSignals();
    outcomes = to_outcomes(generations, errors, count);
    if (outcomes == NULL) give_back(client, requests, generations, count);
  } else if (requests != NULL) {
    PyErr_NoMemory();
  }
  PyMem_Free(requests);
  PyMem_Free(generations);
  PyMem_Free(errors);
  return outcomes;
}

// For the calls that take a client, a tuple of names, a canceller, and perhaps the bytes of their
// generations, or None, and flags.
typedef struct {
  tenure_client* client;
  const char** names;
  size_t count;
  tenure_canceller* canceller;
  const uint64_t* generations;
  unsigned int flags;
} NamesCall;

static bool parse_names_call(PyObject* args, NamesCall* call) {
  PyObject* names;
  const char* generations = NULL;
  Py_ssize_t size = 0;
  if (!PyArg_ParseTuple(args, "O&O!O&|z#I", to_client, &call->client, &PyTuple_Type, &names,
                        to_canceller, &call->canceller, &generations, &size, &call->flags))
    return false;
  call->count = (size_t)PyTuple_Size(names);
  if (generations != NULL && (size_t)size != call->count * sizeof *call->generations)
    return refuse("each name needs one generation") != NULL;
  call->generations = (const uint64_t*)generations;
  call->names = to_names(names);
  return call->names != NULL;
}

static int release_call(const NamesCall* c, tenure_error** error) {
  if (c->generations == NULL)
    return tenure_release(c->client, c->names, c->count, c->flags, c->canceller, error);
  return tenure_release_grants(c->client, c->names, c->generations, c->count, c->flags,
                               c->canceller, error);
}

static int offer_call(const NamesCall* c, tenure_error** error) {
  if (c->generations == NULL)
    return tenure_offer(c->client, c->names, c->count, c->canceller, error);
  return tenure_offer_grants(c->client, c->names, c->generations, c->count, c->canceller, error);
}

static PyObject* release(PyObject* module, PyObject* args) {
  NamesCall c = {0};
  if (!parse_names_call(args, &c)) return NULL;
  CALL(release_call, &c);
  PyMem_Free(c.names);
  return failed ? raise_error(error) : Py_NewRef(Py_None);
}

static PyObject* enter_scope(PyObject* module, PyObject* args) {
  return PyLong_FromLong(tenure_enter_scope());
}

static PyObject* leave_scope(PyObject* module, PyObject* args) {
  int scope = 0;
  if (!PyArg_ParseTuple(args, "i", &scope)) return NULL;
  tenure_leave_scope(scope);
  Py_RETURN_NONE;
}

static PyObject* offer(PyObject* module, PyObject* args) {
  NamesCall c = {0};
  if (!parse_names_call(args, &c)) return NULL;
  CALL(offer_call, &c);
  PyMem_Free(c.names);
  return failed ? raise_error(error) : Py_NewRef(Py_None);
}

typedef int AskStates(tenure_client*, const char* const*, size_t, const tenure_canceller*,
                      tenure_lease**, tenure_error**);

static PyObject* read_states(AskStates* ask, PyObject* args) {
  NamesCall c = {0};
  if (!parse_names_call(args, &c)) return NULL;
  tenure_lease** states = PyMem_Calloc(c.count, sizeof *states);
  CALL(ask, c.client, c.names, c.count, c.canceller, states);
  PyObject* list = failed ? raise_error(error) : PyList_New((Py_ssize_t)c.count);
  for (size_t i = 0; code == TENURE_OK && i < c.count; ++i) {
    if (list == NULL) {
      tenure_lease_free(states[i]);
      continue;
    }
    PyObject* state = from_lease(states[i]);
    if (state == NULL || PyList_SetItem(list, (Py_ssize_t)i, state) < 0) Py_CLEAR(list);
  }
  PyMem_Free(states);
  PyMem_Free(c.names);
  return list;
}

static PyObject* who_holds(PyObject* module, PyObject* args) {
  return read_states(tenure_who_holds, args);
}

static PyObject* who_holds_images(PyObject* module, PyObject* args) {
  return read_states(tenure_who_holds_images, args);
}

static PyObject* time_left(PyObject* module, PyObject* args) {
  tenure_client* client;
  tenure_canceller* canceller;
  if (!PyArg_ParseTuple(args, "O&O&", to_client, &client, to_canceller, &canceller)) return NULL;
  uint64_t left = 0;
  CALL(tenure_time_left, client, canceller, &left);
  return failed ? raise_error(error) : PyFloat_FromDouble(left / 1e6);
}

static PyObject* await_loss(PyObject* module, PyObject* args) {
  tenure_client* client;
  tenure_canceller* canceller;
  unsigned long long notice, wait;
  if (!PyArg_ParseTuple(args, "O&KKO&", to_client, &client, &notice, &wait, to_canceller,
                        &canceller))
    return NULL;
  tenure_loss* loss = NULL;
  CALL(tenure_await_loss, client, notice, wait, canceller, &loss);
  if (!failed) return from_loss(loss);
  tenure_loss_free(loss);
  return raise_error(error);
}

static PyObject* publish(PyObject* module, PyObject* args) {
  tenure_client* client;
  tenure_canceller* canceller;
  const char *name, *value;
  Py_ssize_t size;
  unsigned long long generation;
  if (!PyArg_ParseTuple(args, "O&O&Ky#O&", to_client, &client, to_name, &name, &generation, &value,
                        &size, to_canceller, &canceller))
    return NULL;
  CALL(tenure_publish_grant, client, name, generation, value, (size_t)size, canceller);
  return failed ? raise_error(error) : Py_NewRef(Py_None);
}

static PyObject* current_leader(PyObject* module, PyObject* args) {
  tenure_client* client;
  tenure_canceller* canceller;
  const char* name;
  if (!PyArg_ParseTuple(args, "O&O&O&", to_client, &client, to_name, &name, to_canceller,
                        &canceller))
    return NULL;
  tenure_holder* leader = NULL;
  CALL(tenure_leader, client, name, canceller, &leader);
  if (!failed) return from_holder(leader);
  tenure_holder_free(leader);
  return raise_error(error);
}

static PyObject* watch(PyObject* module, PyObject* args) {
  tenure_client* client;
  tenure_canceller* canceller;
  const char *name, *value;
  Py_ssize_t size;
  unsigned long long term, wait;
  if (!PyArg_ParseTuple(args, "O&O&Ky#KO&", to_client, &client, to_name, &name, &term, &value,
                        &size, &wait, to_canceller, &canceller))
    return NULL;
  tenure_holder* leader = NULL;
  CALL(tenure_watch, client, name, term, value, (size_t)size, wait, canceller, &leader);
  if (!failed) return from_holder(leader);
  tenure_holder_free(leader);
  return raise_error(error);
}

static PyObject* lost(PyObject* module, PyObject* args) {
  tenure_client* client;
  tenure_canceller* canceller;
  if (!PyArg_ParseTuple(args, "O&O&", to_client, &client, to_canceller, &canceller)) return NULL;
  tenure_lost_list* list = NULL;
  CALL(tenure_lost, client, canceller, &list);
  if (!failed) return from_lost_list(list);
  tenure_lost_list_free(list);
  return raise_error(error);
}

static PyObject* watch_lost(PyObject* module, PyObject* args) {
  tenure_client* client;
  tenure_canceller* canceller;
  unsigned long long seen, wait;
  if (!PyArg_ParseTuple(args, "O&KKO&", to_client, &client, &seen, &wait, to_canceller, &canceller))
    return NULL;
  uint64_t token = 0;
  CALL(tenure_watch_lost, client, seen, wait, canceller, &token);
  return failed ? raise_error(error) : PyLong_FromUnsignedLongLong(token);
}

// For the calls that start with a client, a canceller, a lease and a generation.
typedef struct {
  tenure_client* client;
  tenure_canceller* canceller;
  const char* lease;
  unsigned long long generation;
} GrantCall;
#define PARSE_GRANT_CALL(c, more, ...)                                                         \
  PyArg_ParseTuple(args, "O&O&O&K" more, to_client, &(c).client, to_canceller, &(c).canceller, \
                   to_name, &(c).lease, &(c).generation, __VA_ARGS__)

typedef int ActOnGrant(tenure_client*, const char*, uint64_t, const tenure_canceller*,
                       tenure_error**);

static PyObject* act_on_grant(ActOnGrant* act, PyObject* args) {
  GrantCall c;
  if (!PARSE_GRANT_CALL(c, "", NULL)) return NULL;
  CALL(act, c.client, c.lease, c.generation, c.canceller);
  return failed ? raise_error(error) : Py_NewRef(Py_None);
}

static PyObject* mark_changing(PyObject* module, PyObject* args) {
  return act_on_grant(tenure_mark_changing, args);
}

static PyObject* undefine(PyObject* module, PyObject* args) {
  return act_on_grant(tenure_undefine, args);
}

static PyObject* settle(PyObject* module, PyObject* args) {
  return act_on_grant(tenure_settle, args);
}

static PyObject* end_rescue(PyObject* module, PyObject* args) {
  return act_on_grant(tenure_give_back, args);
}

static PyObject* forget(PyObject* module, PyObject* args) {
  tenure_client* client;
  tenure_canceller* canceller;
  const char* name;
  if (!PyArg_ParseTuple(args, "O&O&O&", to_client, &client, to_canceller, &canceller, to_name,
                        &name))
    return NULL;
  CALL(tenure_forget, client, name, canceller);
  return failed ? raise_error(error) : Py_NewRef(Py_None);
}

static PyObject* define(PyObject* module, PyObject* args) {
  GrantCall c;
  tenure_guest guest = {0};
  unsigned long long memory;
  const char* body;
  Py_ssize_t size;
  if (!PARSE_GRANT_CALL(c, "ssiKIy#", &guest.name, &guest.kind, &guest.priority, &memory,
                        &guest.image_disks, &body, &size))
    return NULL;
  guest.memory_bytes = memory;
  CALL(tenure_define, c.client, c.lease, c.generation, &guest, body, (size_t)size, c.canceller);
  return failed ? raise_error(error) : Py_NewRef(Py_None);
}

static PyObject* read_definition(PyObject* module, PyObject* args) {
  GrantCall c;
  if (!PARSE_GRANT_CALL(c, "", NULL)) return NULL;
  tenure_definition* definition = NULL;
  CALL(tenure_read_definition, c.client, c.lease, c.generation, c.canceller, &definition);
  if (!failed) return from_definition(definition);
  tenure_definition_free(definition);
  return raise_error(error);
}

static PyObject* rescue(PyObject* module, PyObject* args) {
  GrantCall c;
  unsigned int disks;
  unsigned long long wait;
  if (!PARSE_GRANT_CALL(c, "IK", &disks, &wait)) return NULL;
  uint64_t generation = 0;
  CALL(tenure_rescue, c.client, c.lease, c.generation, disks, wait, c.canceller, &generation);
  if (!failed) return PyLong_FromUnsignedLongLong(generation);
  // The caller gets an exception in place of this rescue.
  if (code == TENURE_OK) tenure_give_back(c.client, c.lease, generation, NULL, NULL);
  return raise_error(error);
}

static PyMethodDef methods[] = {
    {"connect", connect_to, METH_VARARGS, NULL},
    {"new_canceller", new_canceller, METH_NOARGS, NULL},
    {"cancel", cancel, METH_O, NULL},
    {"acquire", acquire, METH_VARARGS, NULL},
    {"release", release, METH_VARARGS, NULL},
    {"enter_scope", enter_scope, METH_NOARGS, NULL},
    {"leave_scope", leave_scope, METH_VARARGS, NULL},
    {"offer", offer, METH_VARARGS, NULL},
    {"who_holds", who_holds, METH_VARARGS, NULL},
    {"who_holds_images", who_holds_images, METH_VARARGS, NULL},
    {"time_left", time_left, METH_VARARGS, NULL},
    {"await_loss", await_loss, METH_VARARGS, NULL},
    {"publish", publish, METH_VARARGS, NULL},
    {"leader", current_leader, METH_VARARGS, NULL},
    {"watch", watch, METH_VARARGS, NULL},
    {"lost", lost, METH_VARARGS, NULL},
    {"watch_lost", watch_lost, METH_VARARGS, NULL},
    {"forget", forget, METH_VARARGS, NULL},
    {"define", define, METH_VARARGS, NULL},
    {"mark_changing", mark_changing, METH_VARARGS, NULL},
    {"undefine", undefine, METH_VARARGS, NULL},
    {"rescue", rescue, METH_VARARGS, NULL},
    {"settle", settle, METH_VARARGS, NULL},
    {"definition", read_definition, METH_VARARGS, NULL},
    {"give_back", end_rescue, METH_VARARGS, NULL},
    {0},
};

// NOLINTNEXTLINE(readability-identifier-naming): Python looks for this name.
PyMODINIT_FUNC PyInit__native(void) {
  static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "tenure._native", .m_size = -1,
                               .m_methods = methods};
  if (!load_values()) return NULL;
  tenure_error* error = NULL;
  if (tenure_canceller_new(handler_raised, NULL, &on_signal, &error) != TENURE_OK ||
      tenure_canceller_new(NULL, NULL, &at_once, &error) != TENURE_OK)
    return raise_error(error);
  tenure_cancel(at_once);
  return PyModule_Create(&module);
}
