import { inTime, openDatabase } from "./database.js";
import type { OpenStore, Stored } from "./store.js";

const storeName = "records";

/** Each copy is a database, so a tab that is suspended in one holds up no other. */
export const inIndexedDB: OpenStore = async (dir, name, nudge) => {
  const title = `ringcohort-local/${dir}/${name}`;
  const connect = () => openDatabase(title, storeName);
  let db = await connect();
  const others = new BroadcastChannel(title);
  others.onmessage = nudge;

  const begin = (mode: IDBTransactionMode) => db.transaction(storeName, mode, { durability: "strict" });
  /** Gives what `work` has found, once its transaction has committed. */
  async function within<T>(mode: IDBTransactionMode, work: (records: IDBObjectStore) => () => T): Promise<T> {
    let transaction: IDBTransaction;
    try {
      transaction = begin(mode);
    } catch {
      db = await connect(); // a browser may close the connection of a page in the background
      transaction = begin(mode);
    }
    const found = work(transaction.objectStore(storeName));
    try {
      await inTime((resolve, fail) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => fail(transaction.error);
      });
    } catch (error) {
      await Promise.resolve().then(() => transaction.abort()).catch(() => undefined); // it may be over
      throw error;
    }
    return found();
  }

  return {
    read: (after) =>
      within("readonly", (records) => {
        const all = records.getAll(IDBKeyRange.lowerBound(after, true)) as IDBRequest<Stored[]>;
        return () => all.result;
      }),
    append: (last, number, data, replaces) =>
      within("readwrite", (records) => {
        let appended = false;
        const end = records.openKeyCursor(null, "prev");
        end.onsuccess = () => {
          if ((end.result?.key ?? 0) !== last) return;
          if (replaces) records.clear();
          records.add([number, data], number);
          records.transaction.commit();
          appended = true;
        };
        return () => {
          if (appended) others.postMessage(null);
          return appended;
        };
      }),
    erase: () => within("readwrite", (records) => (records.clear(), () => undefined)),
    close() {
      others.close();
      db.close();
    },
  };
};
