// Reads the middle of a model server's stream, so that Python need not run for each token.
//
// It takes only what it is sure of: whole HTTP chunks, and in them events that match an envelope
// which Python has given it. All other bytes go back to Python unchanged, so it judges nothing.
// It can also write their text to a client's socket, between two strings that Python has given it.
// `inlet.py` describes the interface, and stands in for this module where it was not compiled.
#define Py_LIMITED_API 0x030b0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <structmember.h>
#include <sys/socket.h>
#include <unistd.h>

// The build gives this file's checksum, by which `inlet.py` notices a module that is out of date.
#ifndef SOURCE_CRC
#define SOURCE_CRC 0
#endif

// Python is called once this much is held, so that it can enforce its limits on a fast sender.
enum { HIGH_WATER_BYTES = 64 << 10 };
// An event for a client has at most this many bytes. Longer ones are left to Python.
enum { MOST_EVENT_BYTES = 4096 };
// In an envelope, these stand for one digit, and for any number of the characters of an id.
enum { ANY_DIGIT = 1, ANY_ID = 2 };

typedef const unsigned char *Cursor;

typedef struct {
    char *bytes;
    Py_ssize_t size, room;
} Buffer;

// A client's socket. One block has all that a write needs, since each costs a miss in the cache.
typedef struct {
    int fd;
    // Whether all that the client has been sent ends where the run's shown part does.
    char is_in_step;
    PyObject *permit;
    // The inside of a JSON string with all that was written, and the rest of a write that was cut.
    Buffer sent;
    PyObject *unsent;
    Py_ssize_t before_size, after_size;
    char frame[];
} Outlet;

typedef struct {
    PyObject_HEAD
    int fd;
    char is_skimming;
    double heard_at;
    // The bytearray that gets what is no part of the run. Its bytes came after the run's.
    PyObject *body;
    // The envelope's halves, as bytes, or NULL.
    PyObject *before, *after;
    // The run: the inside of a JSON string, how many events it came in, and its code points.
    Buffer run;
    Py_ssize_t events, chars;
    // How much of the run `show` has returned.
    Py_ssize_t shown_size, shown_chars;
    Outlet *outlet;
} Inlet;

static int hex_digit(unsigned char c) {
    if (c >= '0' && c <= '9') return c - '0';
    c |= 0x20;
    return c >= 'a' && c <= 'f' ? c - 'a' + 10 : -1;
}

static int is_in_id(unsigned char c) {
    return (c >= '0' && c <= '9') || ((c | 0x20) >= 'a' && (c | 0x20) <= 'z') || c == '-' || c == '_';
}

// Each skip_ function returns the end of the thing that begins at `at`, or NULL if none does.

static Cursor skip_pattern(Cursor at, Cursor end, const char *pattern) {
    for (;;) {
        size_t exact = strcspn(pattern, "\1\2");
        if ((size_t)(end - at) < exact || memcmp(at, pattern, exact)) return NULL;
        at += exact;
        pattern += exact;
        for (; *pattern == ANY_DIGIT; pattern++, at++)
            if (at == end || *at < '0' || *at > '9') return NULL;
        if (*pattern == ANY_ID)
            for (pattern++; at < end && is_in_id(*at);) at++;
        if (!*pattern) return at;
    }
}

// The value of a \uXXXX escape, or -1.
static int code_unit(Cursor at, Cursor end) {
    if (end - at < 6 || at[0] != '\\' || at[1] != 'u') return -1;
    int unit = 0;
    for (int i = 2; i < 6; i++) {
        int digit = hex_digit(at[i]);
        if (digit < 0) return -1;
        unit = unit << 4 | digit;
    }
    return unit;
}

// Half of a surrogate pair is left to Python, since the other half may be in the next event.
static Cursor skip_escape(Cursor at, Cursor end) {
    if (end - at >= 2 && at[1] && strchr("\"\\/bfnrt", at[1])) return at + 2;
    int unit = code_unit(at, end);
    if (unit < 0xd800 || unit > 0xdfff) return unit < 0 ? NULL : at + 6;
    int low = code_unit(at + 6, end);
    return unit < 0xdc00 && low >= 0xdc00 && low <= 0xdfff ? at + 12 : NULL;
}

// A character of two to four bytes of UTF-8, in its shortest form.
static Cursor skip_wide_character(Cursor at, Cursor end) {
    static const int least[] = {0, 0, 0x80, 0x800, 0x10000};
    int size = *at >= 0xf8 ? 0 : *at >= 0xf0 ? 4 : *at >= 0xe0 ? 3 : *at >= 0xc0 ? 2 : 0;
    if (!size || end - at < size) return NULL;
    int point = *at & (0x7f >> size);
    for (int i = 1; i < size; i++) {
        if ((at[i] & 0xc0) != 0x80) return NULL;
        point = point << 6 | (at[i] & 0x3f);
    }
    int is_surrogate = point >= 0xd800 && point <= 0xdfff;
    return point < least[size] || point > 0x10ffff || is_surrogate ? NULL : at + size;
}

// The inside of a valid JSON string, up to its closing quote. Adds its code points to `chars`.
static Cursor skip_text(Cursor at, Cursor end, Py_ssize_t *chars) {
    for (; at && at < end; ++*chars) {
        if (*at == '"') return at;
        if (*at < ' ') return NULL;
        at = *at == '\\' ? skip_escape(at, end) : *at >= 0x80 ? skip_wide_character(at, end) : at + 1;
    }
    return NULL;
}

// A whole chunk that has data and no extension. Sets `data` to where that data begins.
static Cursor skip_chunk(Cursor at, Cursor end, Cursor *data) {
    Py_ssize_t size = 0;
    for (int digits = 0; digits < 7 && at < end && hex_digit(*at) >= 0; digits++)
        size = size << 4 | hex_digit(*at++);
    if (!size || end - at < size + 4) return NULL;
    if (memcmp(at, "\r\n", 2) || memcmp(at + 2 + size, "\r\n", 2)) return NULL;
    *data = at + 2;
    return at + size + 4;
}

static int extend(Buffer *self, const void *more, Py_ssize_t size) {
    if (self->size + size > self->room) {
        Py_ssize_t room = 2 * (self->size + size) + 64;
        char *grown = PyMem_Realloc(self->bytes, room);
        if (!grown) return -1;
        self->bytes = grown;
        self->room = room;
    }
    memcpy(self->bytes + self->size, more, size);
    self->size += size;
    return 0;
}

// Adds the leading events that match the envelope to the run, and returns where they end.
static Cursor join_events(Inlet *self, Cursor at, Cursor end) {
    if (!self->before) return at;
    const char *before = PyBytes_AsString(self->before), *after = PyBytes_AsString(self->after);
    for (Cursor text, quote, next; at < end; at = next) {
        Py_ssize_t chars = 0;
        if (!(text = skip_pattern(at, end, before))) break;
        if (!(quote = skip_text(text, end, &chars)) || !chars) break;
        if (!(next = skip_pattern(quote, end, after))) break;
        if (extend(&self->run, text, quote - text)) break;
        self->events++;
        self->chars += chars;
    }
    return at;
}

static int add_data(Inlet *self, Cursor at, Cursor end) {
    Py_ssize_t held = PyByteArray_Size(self->body);
    if (!held) at = join_events(self, at, end);
    if (at == end) return 0;
    if (PyByteArray_Resize(self->body, held + (end - at))) return -1;
    memcpy(PyByteArray_AsString(self->body) + held, at, end - at);
    return 0;
}

static PyObject *take_in(Inlet *self, Cursor at, Cursor end, double now) {
    self->heard_at = now;
    for (Cursor data, next; self->is_skimming && (next = skip_chunk(at, end, &data)); at = next)
        if (add_data(self, data, next - 2)) return NULL;
    Py_ssize_t held = self->run.size + PyByteArray_Size(self->body);
    if (at == end && held <= HIGH_WATER_BYTES) Py_RETURN_NONE;
    return PyBytes_FromStringAndSize((const char *)at, end - at);
}

static PyObject *inlet_read(Inlet *self, PyObject *time) {
    // The socket never blocks, so the GIL is kept, and it guards this buffer.
    static unsigned char buffer[256 << 10];
    double now = PyFloat_AsDouble(time);
    if (now == -1 && PyErr_Occurred()) return NULL;
    ssize_t size = read(self->fd, buffer, sizeof buffer);
    if (size > 0) return take_in(self, buffer, buffer + size, now);
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) Py_RETURN_NONE;
    if (size < 0) return PyErr_SetFromErrno(PyExc_OSError);
    PyErr_SetNone(PyExc_EOFError);
    return NULL;
}

static PyObject *inlet_feed(Inlet *self, PyObject *args) {
    Cursor data;
    Py_ssize_t size;
    double now;
    if (!PyArg_ParseTuple(args, "y#d", &data, &size, &now)) return NULL;
    return take_in(self, data, data + size, now);
}

static void hold(PyObject **place, PyObject *object) {
    PyObject *earlier = *place;
    *place = Py_XNewRef(object);
    Py_XDECREF(earlier);
}

static PyObject *inlet_expect(Inlet *self, PyObject *args) {
    PyObject *before = NULL, *after = NULL;
    if (PyTuple_Size(args) && !PyArg_ParseTuple(args, "SS", &before, &after)) return NULL;
    hold(&self->before, before);
    hold(&self->after, after);
    Py_RETURN_NONE;
}

static PyObject *quote(const Buffer *self, Py_ssize_t from) {
    Py_ssize_t size = self->size - from;
    PyObject *quoted = PyBytes_FromStringAndSize(NULL, size + 2);
    if (!quoted) return NULL;
    char *inside = PyBytes_AsString(quoted) + 1;
    inside[-1] = inside[size] = '"';
    if (size) memcpy(inside, self->bytes + from, size);
    return quoted;
}

static PyObject *inlet_show(Inlet *self, PyObject *unused) {
    PyObject *quoted = quote(&self->run, self->shown_size);
    if (!quoted) return NULL;
    if (self->outlet) self->outlet->is_in_step = 0;
    self->shown_size = self->run.size;
    self->shown_chars = self->chars;
    return quoted;
}

static PyObject *inlet_take_run(Inlet *self, PyObject *unused) {
    PyObject *run = Py_BuildValue("Nn", quote(&self->run, 0), self->events);
    if (!run) return NULL;
    if (self->outlet) self->outlet->is_in_step = 0;
    self->run.size = self->events = self->chars = self->shown_size = self->shown_chars = 0;
    return run;
}

static void drop_outlet(Inlet *self) {
    Outlet *outlet = self->outlet;
    if (!outlet) return;
    self->outlet = NULL;
    Py_DECREF(outlet->permit);
    Py_XDECREF(outlet->unsent);
    PyMem_Free(outlet->sent.bytes);
    PyMem_Free(outlet);
}

static PyObject *inlet_borrow(Inlet *self, PyObject *args) {
    Outlet new = {.is_in_step = 1};
    const char *before, *after;
    if (!PyArg_ParseTuple(
            args, "iy#y#O", &new.fd, &before, &new.before_size, &after, &new.after_size, &new.permit))
        return NULL;
    if (self->outlet) return PyErr_Format(PyExc_RuntimeError, "it already has a socket");
    Outlet *outlet = PyMem_Malloc(sizeof new + new.before_size + new.after_size);
    if (!outlet) return PyErr_NoMemory();
    *outlet = new;
    Py_INCREF(outlet->permit);
    memcpy(outlet->frame, before, new.before_size);
    memcpy(outlet->frame + new.before_size, after, new.after_size);
    self->outlet = outlet;
    Py_RETURN_NONE;
}

static PyObject *inlet_give_back(Inlet *self, PyObject *unused) {
    Outlet *outlet = self->outlet;
    if (!outlet) return PyErr_Format(PyExc_RuntimeError, "it has no socket");
    PyObject *unsent = outlet->unsent ? Py_NewRef(outlet->unsent) : PyBytes_FromString("");
    PyObject *account = Py_BuildValue("NN", quote(&outlet->sent, 0), unsent);
    drop_outlet(self);
    return account;
}

static char *append(char *end, const char *more, Py_ssize_t size) {
    return (char *)memcpy(end, more, size) + size;
}

// Writes the run's unshown part as one HTTP chunk. Returns 1 if the kernel took all of that.
static int write_run(Inlet *self) {
    Outlet *outlet = self->outlet;
    const char *text = self->run.bytes + self->shown_size;
    Py_ssize_t size = self->run.size - self->shown_size;
    Py_ssize_t event_size = outlet->before_size + size + outlet->after_size;
    if (event_size > MOST_EVENT_BYTES || extend(&outlet->sent, text, size)) return 0;
    char chunk[MOST_EVENT_BYTES + 16];
    char *end = chunk + sprintf(chunk, "%x\r\n", (unsigned)event_size);
    end = append(end, outlet->frame, outlet->before_size);
    end = append(end, text, size);
    end = append(end, outlet->frame + outlet->before_size, outlet->after_size);
    end = append(end, "\r\n", 2);
    ssize_t taken = send(outlet->fd, chunk, end - chunk, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (taken <= 0) {
        outlet->sent.size -= size;
        return 0;
    }
    self->shown_size = self->run.size;
    self->shown_chars = self->chars;
    if (chunk + taken == end) return 1;
    outlet->unsent = PyBytes_FromStringAndSize(chunk + taken, end - chunk - taken);
    if (!outlet->unsent) shutdown(outlet->fd, SHUT_RDWR);  // Nothing may follow half a chunk.
    return 0;
}

static PyObject *inlet_relay(Inlet *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "it takes a time and a permit");
    Outlet *outlet = self->outlet;
    if (!outlet || !outlet->is_in_step || outlet->permit != args[1] || !self->is_skimming)
        return PyBytes_FromString("");
    PyObject *rest = inlet_read(self, args[0]);
    if (rest == Py_None && !PyByteArray_Size(self->body)) {
        if (self->shown_size == self->run.size || write_run(self)) return rest;
    }
    outlet->is_in_step = 0;
    if (rest != Py_None) return rest;
    Py_DECREF(rest);
    return PyErr_Occurred() ? NULL : PyBytes_FromString("");
}

static PyObject *inlet_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int fd;
    PyObject *body;
    if (!PyArg_ParseTuple(args, "iY", &fd, &body)) return NULL;
    Inlet *self = (Inlet *)PyType_GenericAlloc(type, 0);
    if (!self) return NULL;
    self->fd = fd;
    self->body = Py_NewRef(body);
    return (PyObject *)self;
}

static void inlet_free(Inlet *self) {
    PyObject *type = (PyObject *)Py_TYPE((PyObject *)self);
    Py_DECREF(self->body);
    Py_XDECREF(self->before);
    Py_XDECREF(self->after);
    drop_outlet(self);
    PyMem_Free(self->run.bytes);
    PyObject_Free(self);
    Py_DECREF(type);
}

static PyMethodDef methods[] = {
    {"read", (PyCFunction)inlet_read, METH_O, NULL},
    {"feed", (PyCFunction)inlet_feed, METH_VARARGS, NULL},
    {"expect", (PyCFunction)inlet_expect, METH_VARARGS, NULL},
    {"show", (PyCFunction)inlet_show, METH_NOARGS, NULL},
    {"take_run", (PyCFunction)inlet_take_run, METH_NOARGS, NULL},
    {"borrow", (PyCFunction)inlet_borrow, METH_VARARGS, NULL},
    {"give_back", (PyCFunction)inlet_give_back, METH_NOARGS, NULL},
    {"relay", (PyCFunction)(void (*)(void))inlet_relay, METH_FASTCALL, NULL},
    {NULL, NULL, 0, NULL},
};
static PyMemberDef members[] = {
    {"fd", T_INT, offsetof(Inlet, fd), 0, NULL},
    {"is_skimming", T_BOOL, offsetof(Inlet, is_skimming), 0, NULL},
    {"heard_at", T_DOUBLE, offsetof(Inlet, heard_at), 0, NULL},
    {"chars", T_PYSSIZET, offsetof(Inlet, chars), READONLY, NULL},
    {"shown_chars", T_PYSSIZET, offsetof(Inlet, shown_chars), READONLY, NULL},
    {NULL, 0, 0, 0, NULL},
};
static PyType_Slot slots[] = {
    {Py_tp_new, inlet_new},   {Py_tp_dealloc, inlet_free}, {Py_tp_methods, methods},
    {Py_tp_members, members}, {0, NULL},
};
static PyType_Spec spec = {"_inlet.Inlet", sizeof(Inlet), 0, Py_TPFLAGS_DEFAULT, slots};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_inlet", .m_size = -1};

PyMODINIT_FUNC PyInit__inlet(void) {
    PyObject *module = PyModule_Create(&definition), *type = PyType_FromSpec(&spec);
    if (!module || !type || PyModule_AddObjectRef(module, "Inlet", type) ||
        PyModule_AddIntMacro(module, SOURCE_CRC))
        Py_CLEAR(module);
    Py_XDECREF(type);
    return module;
}
