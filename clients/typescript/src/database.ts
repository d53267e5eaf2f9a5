// IndexedDB, with a time limit: a tab that is suspended can hold a database up for good.
const storageTimeoutMs = 10_000;

export function inTime<T>(begin: (resolve: (value: T) => void, fail: (why: unknown) => void) => void): Promise<T> {
  return new Promise((resolve, reject) => {
    const fail = (why: unknown) => reject(new Error(`IndexedDB failed: ${String(why)}`));
    AbortSignal.timeout(storageTimeoutMs).onabort = () => fail("it gave no answer");
    begin(resolve, fail);
  });
}

export function outcome<T>(request: IDBRequest<T>): Promise<T> {
  return inTime((resolve, fail) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => fail(request.error);
  });
}

/** Opens a database that has one object store. */
export function openDatabase(name: string, storeName: string): Promise<IDBDatabase> {
  const opening = indexedDB.open(name, 1);
  opening.onupgradeneeded = () => opening.result.createObjectStore(storeName);
  opening.addEventListener("success", () => (opening.result.onversionchange = () => opening.result.close()));
  return outcome(opening);
}
