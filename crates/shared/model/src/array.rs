//! An immutable array that owns its elements, or views a part of a shared buffer.
#![allow(unsafe_code)]

use std::{any::Any, fmt, ops::Deref, ops::Range, ptr::NonNull, sync::Arc};

use bytemuck::checked::{CheckedBitPattern, CheckedCastError, try_cast_slice};

/// An immutable slice with shared ownership. Cloning copies no elements.
#[derive(Clone)]
pub struct Array<T> {
    elements: NonNull<[T]>,
    _owner: Arc<dyn Any + Send + Sync>,
}

// SAFETY: the elements are never mutated, and their owner is `Send` and `Sync`.
unsafe impl<T: Sync> Send for Array<T> {}
// SAFETY: as for `Send`.
unsafe impl<T: Sync> Sync for Array<T> {}

impl Array<u8> {
    /// Wraps a byte buffer, such as `Bytes`, without copying.
    pub fn from_owner(owner: impl AsRef<[u8]> + Send + Sync + 'static) -> Self {
        Self::from_shared_owner(Arc::new(owner))
    }

    pub(crate) fn from_shared_owner(owner: Arc<impl AsRef<[u8]> + Send + Sync + 'static>) -> Self {
        Self { elements: NonNull::from(owner.as_ref().as_ref()), _owner: owner }
    }

    /// Views `byte_range` as elements, without copying.
    pub(crate) fn cast_range<T: CheckedBitPattern>(
        &self,
        byte_range: Range<usize>,
    ) -> Result<Array<T>, CheckedCastError> {
        let elements = try_cast_slice(&self[byte_range])?;
        Ok(Array { elements: NonNull::from(elements), _owner: self._owner.clone() })
    }
}

impl<T: bytemuck::NoUninit> Array<T> {
    pub(crate) fn cast_to_bytes(&self) -> Array<u8> {
        Array { elements: NonNull::from(bytemuck::cast_slice(self)), _owner: self._owner.clone() }
    }
}

impl<T> AsRef<[T]> for Array<T> {
    fn as_ref(&self) -> &[T] {
        self
    }
}

impl<T: Send + Sync + 'static> From<Vec<T>> for Array<T> {
    fn from(elements: Vec<T>) -> Self {
        let owner = Arc::new(elements);
        Self { elements: NonNull::from(owner.as_slice()), _owner: owner }
    }
}

impl<T: Send + Sync + 'static> FromIterator<T> for Array<T> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        Vec::from_iter(elements).into()
    }
}

impl<T> Deref for Array<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: `_owner` keeps the elements alive, and nothing has mutable access to it.
        unsafe { self.elements.as_ref() }
    }
}

impl<T: fmt::Debug> fmt::Debug for Array<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.deref().fmt(formatter)
    }
}

impl<T: PartialEq> PartialEq for Array<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}
